"""Another program takes each byte of the disk as soon as it is freed. A deleted value then outlives history-age."""

import contextlib
import glob
import os
import subprocess
import time

import rig

folder = f"{rig.DIR}/n0"
os.mkdir(folder)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", folder], check=True)
addrs = rig.hosts(1)
rig.cluster(addrs, "--history-age", "10s", partitions=1)
secret = os.urandom(16).hex().encode()


def files_with_it():
    found = []
    for path in glob.glob(f"{folder}/snapshot-*") + glob.glob(f"{folder}/history-*"):
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
            found += [os.path.basename(path)] * (secret in file.read())
    return found


def hog():
    file, block = os.open(f"{folder}/hog", os.O_WRONLY | os.O_CREAT), bytes(64 << 20)
    while True:
        with contextlib.suppress(OSError):
            os.write(file, block)


conn = rig.Conn(addrs[0])
conn.load(("SET", i, "x" * 10_000) for i in range(2000))
conn("SET", "secret", secret)
rig.need(rig.until(lambda: "snapshot-00000" in files_with_it(), 30), "no snapshot was taken")
rig.background(hog)
time.sleep(2)
conn("DEL", "secret")
time.sleep(25)
rig.finish(files_with_it(), f"25 s after the delete, the value is in {files_with_it()}")
