# NOT RUN: an API server accepts these objects, but no pod has run.
#
# One coordinator, which belongs on a node that is not preemptible. Set the image and the store.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: instep  # Give it the cloud role that may use the store.
---
apiVersion: v1
kind: Service
metadata:
  name: instep-coordinator
spec:
  clusterIP: None  # Hosts must dial the coordinator itself.
  publishNotReadyAddresses: true
  selector: {app: instep-coordinator}
  ports:
    - {name: control, port: 7000}
    - {name: http, port: 7080}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: instep-coordinator
spec:
  serviceName: instep-coordinator
  replicas: 1  # More need --etcd.
  selector:
    matchLabels: {app: instep-coordinator}
  template:
    metadata:
      labels: {app: instep-coordinator}
    spec:
      serviceAccountName: instep
      containers:
        - name: coordinator
          image: registry.example/my-training:1
          command: [instep]
          args:
            - coordinator
            - --listen=0.0.0.0:7000
            - --advertise=instep-coordinator
            - --http=0.0.0.0:7080
            - --dir=/var/lib/instep
            - --store=s3://my-bucket/run-1
          envFrom:
            - secretRef: {name: instep}
          livenessProbe:
            httpGet: {path: /health, port: 7080}
            failureThreshold: 6
          resources:
            requests: {cpu: "1", memory: 1Gi}
          volumeMounts:
            - {name: ledger, mountPath: /var/lib/instep}
  volumeClaimTemplates:
    - metadata:
        name: ledger
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 4Gi}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: instep-init
spec:
  template:
    spec:
      restartPolicy: OnFailure
      containers:
        - name: init
          image: registry.example/my-training:1
          command: [instep]
          args: [init, --if-missing, "--join=instep-coordinator:7000", --timeout=600]
          envFrom:
            - secretRef: {name: instep}
