# Handovers and hidden crashes lose, revive or share scripts

**Found by** independent testers of the tools and of access (a model).

**How it shows,** and the causes by reading:

- A limited user loads 18 MB of scripts, and a hidden crash then drops everyone's. `trail.Memory.KeepScript` drops all owners' sources when it is full.
- A hidden crash undoes `SCRIPT FLUSH`, which never reaches that memory.
- Scripts that a gateway of v0.4.0 hands over have no owner, so they stay everyone's.
- A connection that has a `WATCH` during a handover lacks the scripts that its pool loads afterwards.

The first two [were fixed with the pops](a-gateways-crash-lost-popped-elements.md), and the last [by surveys](a-handover-split-one-server-in-two.md). The handover from v0.4.0 is still a known issue.
