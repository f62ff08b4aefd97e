# NOT RUN: this task matches SkyPilot's schema, and has not been launched.
#
#     sky launch --detach-run --cluster instep coordinator.yaml --secret INSTEP_TOKEN
#
# Its log has the address for the hosts. The working directory must have the wheel in dist/.
name: instep-coordinator
resources:
  infra: aws/us-east-2
  cpus: 2+
workdir: .
envs:
  STORE: s3://my-bucket/run-1
  AWS_REGION: us-east-2
secrets:
  INSTEP_TOKEN: null
setup: pip install dist/instep-*.whl
run: |
  set -e
  echo "COORDINATOR=$SKYPILOT_NODE_IPS:7000"
  instep coordinator --listen "$SKYPILOT_NODE_IPS:7000" --dir ~/instep --store "$STORE" &
  instep init --if-missing --join "$SKYPILOT_NODE_IPS:7000"
  wait $!
