# Five nodes on three zones. See docs/deploy.md.
#
#   kubectl apply -f holdfast.yaml
#   ./found                            # once
#
# Nothing in this file runs `holdfast init`, so a pod that has lost its volume can only rebuild from its peers.
apiVersion: v1
kind: Service
metadata:
  name: holdfast-nodes
  labels: {app.kubernetes.io/name: holdfast}
spec:
  clusterIP: None
  # A node becomes ready only once its peers have found it by its name.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: holdfast}
  ports:
    - {name: peer, port: 7100, protocol: UDP}
    - {name: client, port: 6379}
    - {name: http, port: 7200}
---
apiVersion: v1
kind: Service
metadata:
  name: holdfast
  labels: {app.kubernetes.io/name: holdfast}
spec:
  # A node's slot map names the nodes of its own zone, so a cluster client that starts there stays there.
  trafficDistribution: PreferClose
  selector: {app.kubernetes.io/name: holdfast}
  ports:
    - {name: client, port: 6379}
    - {name: http, port: 7200}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: holdfast
  labels: {app.kubernetes.io/name: holdfast}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: holdfast}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: holdfast
  labels: {app.kubernetes.io/name: holdfast}
spec:
  serviceName: holdfast-nodes
  replicas: 5
  # No node can be ready alone, so they must start together. An update still takes one at a time.
  podManagementPolicy: Parallel
  # This outlasts CoreDNS's usual cache of 30 s, so that clients find one pod's new address before the next pod leaves.
  minReadySeconds: 35
  selector:
    matchLabels: {app.kubernetes.io/name: holdfast}
  template:
    metadata:
      labels: {app.kubernetes.io/name: holdfast}
      annotations: {kubectl.kubernetes.io/default-container: holdfast}
    spec:
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      # No zone may hold more than two pods. With fewer zones than minDomains, Kubernetes counts the skew from zero.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 2
          minDomains: 6
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: holdfast}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: holdfast}
      initContainers:
        # A new cluster's pods wait here, while ./found prepares their volumes and then makes the secret.
        - name: wait
          image: &image holdfast:0.5.0
          command: [sh, -c, "trap 'exit 1' TERM; until [ -s /etc/holdfast/key ] && [ -s /etc/holdfast/cluster.toml ]; do sleep 1; done"]
          securityContext: &confined
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          resources: &resources
            # There is no limit on the processor, since a throttled leader holds up all its groups.
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          volumeMounts: &mounts
            - {name: data, mountPath: /var/lib/holdfast}
            - {name: seal, mountPath: /dev/shm}
            - {name: config, mountPath: /etc/holdfast, readOnly: true}
      containers:
        - name: holdfast
          image: *image
          args:
            - serve
            - --cluster=/etc/holdfast/cluster.toml
            - --name=$(POD_NAME)
            - --data=/var/lib/holdfast/data
            - --key-file=/etc/holdfast/key
            - --password-file=/etc/holdfast/password
            # A new pod's own name may not resolve yet, or may still give the last pod's address.
            - --listen-peer=:7100
            - --listen-client=:6379
            - --listen-http=:7200
            - --log-format=json
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # These two serve `kubectl exec holdfast-0 -- holdfast doctor`, and the operator's other commands.
            - {name: HOLDFAST_CLUSTER, value: /etc/holdfast/cluster.toml}
            - {name: HOLDFAST_PASSWORD_FILE, value: /etc/holdfast/password}
          ports:
            - {name: peer, containerPort: 7100, protocol: UDP}
            - {name: client, containerPort: 6379}
            - {name: http, containerPort: 7200}
          # A node is ready once it has caught up and may vote. There is no liveness probe: a node that has failed
          # exits, and a restart would not help one that waits for its peers.
          readinessProbe:
            httpGet: {path: /readyz, port: 7200}
            periodSeconds: 2
            timeoutSeconds: 2
          securityContext: *confined
          resources: *resources
          volumeMounts: *mounts
        # This keeps the pod's address for 10 s after the node is told to stop. Clients are then refused at once, and
        # fetch a new slot map. If the address went silent with the node, they would wait out their timeouts.
        - name: linger
          image: *image
          command: [sh, -c, "trap 'sleep 10; exit 0' TERM; sleep infinity & wait"]
          securityContext: *confined
          resources:
            requests: {cpu: 1m, memory: 16Mi}
            limits: {memory: 32Mi}
      volumes:
        # The seal outlives a crash of the container. A new pod has none, and so counts as a rebooted machine.
        - name: seal
          emptyDir: {medium: Memory, sizeLimit: 16Mi}
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: holdfast, optional: true}
              - secret: {name: holdfast, optional: true}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 50Gi}
