"""The source is flushed and its counts are reset while an import lags. The import deletes keys that it has to copy."""

import signal

import rig

addrs, keys = rig.hosts(1), [f"k{i}" for i in range(200)]
rig.cluster(addrs, partitions=1)
source_addr, _ = rig.valkey()
source, target = rig.Conn(source_addr), rig.Conn(addrs[0])
source.load(("PFADD", key, 0) for key in keys)
process = rig.spawn("import", rig.BATON, "import", "--addr", addrs[0], f"redis://{source_addr}")
rig.need(rig.until(lambda: "following" in rig.log_of("import") and target("DBSIZE") == len(keys), 30), "the import did not start")
process.send_signal(signal.SIGSTOP)
source.load([("PFADD", key, 1) for key in keys] + [("SET", "filler", "x" * 100_000)] * 30 + [("FLUSHALL",), ("CONFIG", "RESETSTAT")])
process.send_signal(signal.SIGCONT)
rig.until(lambda: process.poll() is not None, 10)
left = sum(target("EXISTS", key) for key in keys)
rig.finish(left < len(keys), f"{left} of {len(keys)} keys are left")
