"""A real Kubernetes control plane has the shipped manifest, with one pod not ready. A rollout deletes a second all the same."""

import json
import pathlib
import subprocess

import rig

MANIFEST = pathlib.Path(__file__).parents[2] / "packaging/kubernetes/cluster.yaml"
etcd, port = f"http://127.0.0.1:{rig.PORT}", rig.PORT + 2
key, tokens, config = (f"{rig.DIR}/{name}" for name in ("accounts.key", "tokens", "kubeconfig"))


def kubectl(*args):
    return subprocess.run(["kubectl", "--kubeconfig", config, "--cache-dir", rig.DIR, *args], capture_output=True, text=True, check=False)


def pods():
    return {p["metadata"]["name"]: p["metadata"]["uid"] for p in json.loads(kubectl("get", "pods", "-o", "json").stdout)["items"]}


subprocess.run(["openssl", "genrsa", "-out", key, "2048"], check=True, capture_output=True)
pathlib.Path(tokens).write_text("test,test,test,system:masters\n")
pathlib.Path(config).write_text(f"""
apiVersion: v1
kind: Config
current-context: test
clusters: [{{name: test, cluster: {{server: "https://127.0.0.1:{port}", certificate-authority: certs/apiserver.crt}}}}]
users: [{{name: test, user: {{token: test}}}}]
contexts: [{{name: test, context: {{cluster: test, user: test}}}}]
""")
store = f"--data-dir=etcd --listen-client-urls={etcd} --advertise-client-urls={etcd} --listen-peer-urls=http://127.0.0.1:{rig.PORT + 1}"
rig.spawn("etcd", "etcd", *store.split(), cwd=rig.DIR)
server = f"""--etcd-servers={etcd} --bind-address=127.0.0.1 --advertise-address=127.0.0.1 --secure-port={port} --endpoint-reconciler-type=none
--cert-dir=certs --token-auth-file={tokens} --service-account-issuer=test --service-account-key-file={key} --service-account-signing-key-file={key}"""
rig.spawn("server", "kube-apiserver", *server.split(), cwd=rig.DIR)
rig.need(rig.until(lambda: kubectl("get", "--raw", "/readyz").returncode == 0, 60), "the API server did not start")
manager = f"--kubeconfig={config} --secure-port=0 --leader-elect=false --controllers=statefulset,disruption,serviceaccount"
rig.spawn("manager", "kube-controller-manager", *manager.split(), cwd=rig.DIR)
rig.need(kubectl("apply", "-f", MANIFEST).returncode == 0, "the manifest was refused")
rig.need(rig.until(lambda: len(pods()) == 4, 30), "the pods were not made")

before = pods()
for name in before:  # as their kubelets would
    status = {"phase": "Running", "conditions": [{"type": "Ready", "status": str(name != "baton-0")}]}
    kubectl("patch", "pod", name, "--subresource=status", "--type=merge", "-p", json.dumps({"status": status}))
rig.need(
    rig.until(lambda: kubectl("get", "statefulset/baton", "-o=jsonpath={.status.readyReplicas}").stdout == "3", 10), "no three are ready"
)
rig.need(kubectl("rollout", "restart", "statefulset/baton").returncode == 0, "the rollout did not begin")
deleted = rig.until(lambda: [name for name, uid in before.items() if name != "baton-0" and pods().get(name) != uid], 10)
rig.finish(deleted, f"with baton-0 down, the rollout deletes {deleted}")
