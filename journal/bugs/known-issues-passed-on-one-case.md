# The run of known issues passed if any one case showed its fault

**Found by** a reviewer of the checks (a model).

**How it showed.** By reading: the other cases could hold, or fail to start, unnoticed.

**Cause.** The script asked only for one expected failure.

**Fix.** Each case must show its fault in one of three tries. Only those in `e2e/known/races` may hold, and none may fail to be set up.

**Test.** Run on eight cases whose bugs had just been fixed, it exited with 1.

**Cost.** A case that does not show its fault runs three times.
