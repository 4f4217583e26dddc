"""A follower's request is delayed on its way, and the follower dies. The request reaches the endpoint after the next owner's newer lines."""

import http.server
import json
import threading

import rig

addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
values, sent, delivered = [], threading.Event(), threading.Event()


class Endpoint(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        lines = self.rfile.read(int(self.headers["Content-Length"])).splitlines()
        if self.path == "/delayed":  # this plays the network
            sent.set()
            delivered.wait()
        values.extend(line["value"] for line in map(json.loads, lines) if line["type"] == "change")
        if self.path != "/delayed":
            self.send_response(204)
            self.end_headers()


def follow(path):
    return rig.spawn("follow", rig.BATON, "follow", "--addr", addrs[0], "--name", "hook", "--http", f"http://127.0.0.1:8080/{path}")


rig.background(http.server.ThreadingHTTPServer(("127.0.0.1", 8080), Endpoint).serve_forever)
conn = rig.Conn(addrs[0])
conn("SET", "k", "old")
deposed = follow("delayed")
rig.need(sent.wait(30), "the first follower sent nothing")
rig.kill(deposed)
conn("SET", "k", "new")
follow("prompt")
rig.need(rig.until(lambda: "new" in values, 30), "the second follower sent nothing")
delivered.set()
rig.finish(rig.until(lambda: values[-1] == "old", 5), f"the endpoint got {values}")
