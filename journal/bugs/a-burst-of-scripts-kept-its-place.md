# A burst of slow scripts kept other clients waiting again

**Found by** `TestOtherClientsPassABurstOfSlowScripts`, in 12 of 16 runs. It was never released.

**Cause.** A node had begun to tell a gateway that a script is still running, and to hand back the requests behind it. That often came before the recall that lets other clients pass. The gateway then sent the same requests in the same order, so they never waited long enough for a recall.

**Fix.** When such a script is answered, the other clients' requests go first. All of 16 runs then passed.
