# Handovers and hidden crashes lose, revive or share scripts

**Found by** independent testers of the tools and of access (a model). It is still open.

**How it shows,** and the causes by reading:

- A limited user loads 18 MB of scripts, and a hidden crash then drops everyone's. `trail.Memory.KeepScript` drops all owners' sources when it is full.
- A hidden crash undoes `SCRIPT FLUSH`, which never reaches that memory.
- Scripts that a gateway of v0.4.0 hands over have no owner, so they stay everyone's.
- A connection that has a `WATCH` during a handover lacks the scripts that its pool loads afterwards.

**Tried.** Nothing yet.

**Cases.** In `e2e/known`: `access/flood_and_crash_drop_others_scripts.py`, `access/crash_undoes_a_script_flush.py` and `handover_hides_a_script_from_a_watch.py`. The handover from v0.4.0 has none.
