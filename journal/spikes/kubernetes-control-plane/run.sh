#!/bin/bash
# Gives deploy/kubernetes/holdfast.yaml to a real API server, scheduler and controller manager. There is no
# kubelet, so no pod runs: this script writes the pods' status. Run it from the repository's root, in a
# network namespace of its own, with etcd, kubectl and conda-forge's kubernetes-server on PATH.
set -u
dir=$(mktemp -d)
trap 'kill -KILL $(jobs -p); wait 2>/dev/null; rm -rf "$dir"' EXIT
export KUBECONFIG=$dir/config KUBECACHEDIR=$dir/cache
openssl genrsa -out "$dir/accounts.key" 2048 2>/dev/null
echo 'token,admin,1,system:masters' >"$dir/tokens"
etcd --data-dir "$dir/etcd" --unsafe-no-fsync &>"$dir/etcd.log" &
kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir "$dir" --bind-address 127.0.0.1 --advertise-address 127.0.0.1 \
  --endpoint-reconciler-type none --token-auth-file "$dir/tokens" --service-account-issuer test --service-cluster-ip-range 10.96.0.0/24 \
  --service-account-key-file "$dir/accounts.key" --service-account-signing-key-file "$dir/accounts.key" \
  --disable-admission-plugins TaintNodesByCondition,StorageObjectInUseProtection &>"$dir/api.log" &
{
  kubectl config set-cluster test --server https://127.0.0.1:6443 --certificate-authority "$dir/apiserver.crt"
  kubectl config set-credentials admin --token token
  kubectl config set-context test --cluster test --user admin --namespace stores
  kubectl config use-context test
} >/dev/null
timeout 90 sh -c 'until kubectl get --raw /readyz; do sleep 2; done' 2>/dev/null || { tail "$dir/api.log" && exit 1; }
kube-controller-manager --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 \
  --controllers statefulset,disruption,serviceaccount,persistentvolume-binder &>"$dir/manager.log" &
kube-scheduler --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 &>"$dir/scheduler.log" &

machine() {
  kubectl create -f - <<END
---
{apiVersion: v1, kind: List, items: [
  {apiVersion: v1, kind: Node, metadata: {name: $1, labels: {kubernetes.io/hostname: $1, topology.kubernetes.io/zone: zone-${1:0:1}}},
   status: {capacity: {cpu: 8, memory: 32Gi, pods: 10}}},
  {apiVersion: v1, kind: PersistentVolume, metadata: {name: $1}, spec: {capacity: {storage: 50Gi}, accessModes: [ReadWriteOnce], hostPath: {path: /none}}}]}
END
}
ready() {
  kubectl patch pod "holdfast-$1" --subresource status -p '{"status": {"phase": "Running",
    "conditions": [{"type": "Ready", "status": "'"$2"'", "lastTransitionTime": "2020-01-01T00:00:00Z"}]}}' >/dev/null
}
evict() {
  echo '{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "'"$1"'"}}' |
    kubectl create --raw "/api/v1/namespaces/stores/pods/$1/eviction?dryRun=All" -f -
}
show() {
  sleep "$1"
  echo "== $2"
  kubectl get pods --no-headers -o 'custom-columns=:.metadata.name,:.spec.nodeName,:.metadata.labels.controller-revision-hash,:.metadata.deletionTimestamp'
}

kubectl create namespace stores
kubectl label namespace stores pod-security.kubernetes.io/enforce=restricted
for name in a1 a2 a3 b1 b2 b3; do machine $name; done >/dev/null
kubectl apply --validate=strict -f deploy/kubernetes/holdfast.yaml
show 30 'two zones: one pod must stay unplaced'
machine c1
show 12 'three zones'

echo '== found, whose calls of exec are not run'
mkdir "$dir/bin"
printf '#!/bin/sh\n[ "$3" = exec ] || exec %s "$@"\n' "$(command -v kubectl)" >"$dir/bin/kubectl"
chmod +x "$dir/bin/kubectl"
PATH=$dir/bin:$PATH deploy/kubernetes/found --namespace stores &
sleep 8
for i in 0 1 2 3 4; do
  kubectl patch pod holdfast-$i --subresource status -p '{"status": {"initContainerStatuses": [{"name": "wait", "state": {"running": {"startedAt": "2020-01-01T00:00:00Z"}}}]}}'
done >/dev/null
wait $!
kubectl get configmap holdfast -o 'jsonpath={.data.cluster\.toml}' | grep -E 'zone|peer'
deploy/kubernetes/found

echo '== evictions: allowed, and then refused while another pod is not ready'
for i in 0 1 2 3 4; do ready $i True; done
sleep 3 && evict holdfast-4
ready 0 False
sleep 3 && evict holdfast-4
kubectl rollout restart statefulset holdfast
show 5 'a rolling restart while holdfast-0 is not ready'
ready 0 True
kubectl delete pod holdfast-4 --force 2>/dev/null
show 5 'the new holdfast-4 is not ready'
ready 4 True
show 5 'it is ready'
