"""While one partition is down, go-redis with DisableIdentity repeats a direct pipeline's write that arrives late."""

import pathlib
import subprocess
import time

import rig

CLIENT = """package main

import ("bytes"; "context"; "net"; "os"; "time"; "github.com/redis/go-redis/v9")

// lossy delays a pipeline's INCR, as a lost packet would.
type lossy struct{ net.Conn }

func (c lossy) Write(p []byte) (int, error) {
	head := max(0, bytes.Index(p, []byte("*2\\r\\n$4\\r\\nincr")))
	if head > 0 {
		c.Conn.Write(p[:head])
		time.Sleep(300 * time.Millisecond)
	}
	n, err := c.Conn.Write(p[head:])
	return head + n, err
}

func main() {
	dial := func(_ context.Context, network, addr string) (net.Conn, error) {
		c, err := net.Dial(network, addr)
		return lossy{c}, err
	}
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: os.Args[1:2], DisableIdentity: true, Dialer: dial})
	ctx, p := context.Background(), client.Pipeline()
	p.Get(ctx, os.Args[2])
	p.Incr(ctx, os.Args[3])
	p.Exec(ctx)
}
"""
source, program = pathlib.Path(rig.DIR, "main.go"), f"{rig.DIR}/client"
source.write_text(CLIENT)
subprocess.run(["go", "build", "-buildvcs=false", "-o", program, source], cwd=pathlib.Path(__file__).parent, check=True)
addrs = rig.hosts(4)
nodes = rig.cluster(addrs, partitions=64)
for node in nodes[3], nodes[2]:
    rig.kill(node)
    time.sleep(3)
replies = {key: rig.Conn(addrs[0]).ask("GET", key) for key in (rig.key_of(p, 64) for p in range(64))}
good = next((key for key, reply in replies.items() if reply is None), None)
down = next((key for key, reply in replies.items() if "no active" in str(reply)), None)
rig.need(good and down, "the node has no partition that serves beside one that is down")
subprocess.run([program, addrs[0], down, good], check=True, timeout=60)
count = int(rig.Conn(addrs[0])("GET", good) or 0)
rig.finish(count > 1, f"a pipeline with one INCR added {count}")
