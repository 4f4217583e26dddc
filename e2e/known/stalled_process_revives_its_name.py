"""A name is forgotten while its process is frozen. When that wakes, it starts the name again from its own "now"."""

import signal

import rig

addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
conn = rig.Conn(addrs[0])
follower = rig.spawn("follow", rig.BATON, "follow", "--name", "mail", "--from", "now", "--addr", addrs[0])


def arrives(key):
    return rig.until(lambda: conn("SET", key, 1) and f'"{key}"' in rig.log_of("follow"), 10)


rig.need(arrives("before"), "it did not follow")
follower.send_signal(signal.SIGSTOP)
rig.baton(addrs, "forget", "mail")
conn("SET", "between", 1)
follower.send_signal(signal.SIGCONT)
went_on, missed = arrives("after"), '"between"' not in rig.log_of("follow")
rig.finish(went_on and missed, f"it went on: {went_on}; it missed a change: {missed}")
