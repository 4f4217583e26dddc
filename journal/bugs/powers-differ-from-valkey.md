# A script's powers differed from Valkey's

**Found by** a reading of the journal (by a model).

**How it showed.** `27^(1/3)` was just under 3, and is 3 in Valkey. Of 400,000 random powers, 66% differed from glibc's.

**Cause.** Go's `math.Pow` multiplies rounded intermediate results.

**Fix.** A power is worked out to about 100 bits and rounded once. Then 0.1% of those powers differ, by the last bit, where glibc itself does not give the nearest number, as for `10^23`. That rest stays as a limit: Valkey's answer there depends on its C library, so there is no one answer to match. Results within a factor of two of the range's ends are still Go's.

**Test.** `TestAPowerIsTheNearestNumber`.

**Cost.** 630 ns in place of 84, on a busy machine, which counts as 40 more steps. Squares, square roots and whole powers of two cost as before.
