# The supervisor gave up needlessly

**Found by** independent testers (models) of the gateway, of access, and of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| It exited at the third early crash, however far apart they were. | The count was reset only when a long-lived gateway crashed. | It is reset too when one retires. |
| After a user that `--user-timeout` names was removed, or a bad file was refused, the next crash closed the ports and lost a popped element. | The gateway after a crash read and checked the files afresh, and each refusal counted as an early crash. | A gateway gives its supervisor the flags, users, authorities and certificate that it has accepted. The one after a crash starts from those. |
| By reading: systemd stops the whole unit when the kernel kills the gateway for memory. | That is systemd's default. | The unit sets `OOMPolicy=continue`. This was checked against systemd's manual, and not run. |

To start from kept settings could lose a SIGHUP that the crashed gateway had not seen to, and so keep a user who was removed. The supervisor sends such a one again. A tester of this fix (a model) brought a removed user back by way of v0.5.0, which ignores the kept settings. They are now dropped when such a gateway starts (`TestSettingsAreNotKeptPastAGatewayThatIgnoresThem`).

**Tests.** `TestASupervisorOutlastsEarlyCrashesThatAreNotInARow` and `TestTheGatewayAfterACrashHasTheSettingsThatWereLastAccepted` fail with v0.5.0. `TestAHangupOutlivesTheCrashOfTheGatewayThatItWasFor` covers the SIGHUP.

**What is left.** A handover does not replace a supervisor, so these take effect at its restart. Kubernetes with cgroup v2 kills all of a container's processes when it is out of memory. Only the kubelet's `singleProcessOOMKill` changes that, and no field of a pod does. The manifest says so.
