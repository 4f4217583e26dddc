# `DBSIZE` passed a transaction across partitions

**Found by** the simulator, once its checker judged counts: seed 27 of the new family `sweeps`.

**How it showed.** A transaction made keys in several partitions, and a consumer got its home's part. A `DBSIZE` that was sent after that gave 17, where at least 18 keys existed throughout.

**Cause.** A lender makes its changes only when its loan ends. `SCAN` and `KEYS` wait for the loans that are open, but `DBSIZE` did not. Nor did `RANDOMKEY`, which could give a key that such a transaction had deleted.

**Fix.** Waiting is now what every sweep does, unless it says otherwise.

**Test.** `TestACountAndARandomKeyFollowTheLoansThatAreOpen`, and the planted bug `count-passes-a-loan`.

**Cost,** not measured: both wait for each partition's open loans. While a loan's home is out they fail at the lender, as `KEYS *` does. Through a gateway `DBSIZE` failed then already.
