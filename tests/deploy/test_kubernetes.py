"""The manual's kubectl commands, against a real API server and its controllers. There is no node, so no pod runs."""

import re
import subprocess
from pathlib import Path

from harness import wait_until
from harness.cluster import ROOT
from harness.namespaces import run_isolated

# The network has only loopback, and every process ends with its namespace.
CONTROL_PLANE = """
openssl genrsa -out accounts.key 2048
echo dummy,operator,1,system:masters > tokens.csv
kubectl config set-cluster local --server https://127.0.0.1:6443 --insecure-skip-tls-verify
kubectl config set-credentials operator --token dummy
kubectl config set-context local --cluster local --user operator
kubectl config use-context local
etcd --data-dir etcd &
kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir certificates --token-auth-file tokens.csv \
    --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --endpoint-reconciler-type none \
    --service-account-issuer local --service-account-key-file accounts.key \
    --service-account-signing-key-file accounts.key &
timeout 120 sh -c 'until kubectl get --raw /readyz; do sleep 0.5; done'
kube-controller-manager --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 \
    --controllers job,statefulset,serviceaccount &
"""


def apply_the_recipe(folder):
    path = f"{ROOT}/.tools/kubernetes/bin:{ROOT}/.tools/bin:/usr/bin:/bin"
    options = {"cwd": folder, "env": {"HOME": folder, "KUBECONFIG": f"{folder}/config", "PATH": path}}
    Path(folder, "deploy").symlink_to(ROOT / "deploy")
    (commands,) = re.findall(r"```sh\n(kubectl.*?)```", (ROOT / "deploy/README.md").read_text(), re.DOTALL)
    subprocess.run(["bash", "-ec", CONTROL_PLANE + commands], check=True, **options)

    def get(kind, field):
        command = ["kubectl", "get", kind, "--output", f"jsonpath={{.items[*].{field}}}"]
        return subprocess.check_output(command, text=True, **options).split()

    expected = ["coordinator", *["host"] * 8, "init"]
    wait_until(lambda: sorted(get("pods", "spec.containers[0].name")) == expected, "every pod to be admitted")
    assert set(get("pods", "spec.containers[0].envFrom[0].secretRef.name")) == set(get("secrets", "metadata.name"))
    assert len(get("secrets", "data.INSTEP_TOKEN")) == 1


def test_the_manuals_commands_create_every_pod_and_the_secret_that_they_need(tmp_path):
    run_isolated(apply_the_recipe, folder=str(tmp_path))
