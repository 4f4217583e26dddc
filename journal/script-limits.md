# Stopping a script at the same point every time

The hook described here has since given way to an interpreter of our own (`lua-interpreter.md`). The steps and the census remain.

A script that passes its time or memory limit must be stopped and undone. Time cannot be wall time: the simulator must replay a
run, and a busy machine should not fail a script that an idle one passes. Memory cannot be Go's figure, which is for the whole process.

gopher-lua offers only a context, which it polls before each instruction. Counting polls is not enough, because one instruction or builtin
can do any amount of work. `t[60000000] = 1` fills a gigabyte with nil, `s .. s` doubles, `a < b` walks 16 MiB, a pattern backtracks for
ever, and a caught error builds a traceback with a line for each tail call.

## Options

**Rewrite the script**, so that each concatenation, assignment to a table and comparison calls a checking function. It needs nothing private,
but makes the commonest instructions into calls. It was rejected on paper, and never timed.

**Look at the instruction from inside the poll.** This was chosen. The context's `Done` reads the running frame through structs that repeat the
library's layout, and charges what the instruction is about to cost. It also refuses writes to the tables that outlive a run, so VMs can be
pooled without being rebuilt. The hook took 8% of a seat hold's profile. The price is `unsafe`, and a test that fails if the layout changes.

The builtins are our own, since each must pay as it goes. That also mended differences that change results: the library prints 1/3 with 16 digits
where Lua gives 14, reads `"010" + 0` as 8, and refuses a string as a loop's limit.

## Memory

Adding up allocations is simple, but `s = s .. x` 5,000 times makes 600 MB of garbage for a 250 KB result. So the sum is only a trigger. When it passes
64 MiB, a census walks what the script can reach, and the script is stopped only if that is over too. The census is paid for in steps.

Two holes were found by reading rather than by a test, and now have tests. The table that numbers objects for `tostring` kept them alive unseen.
And a concatenation of three joined the result of a `__concat` before the hook could see it. The first cure for that charged for the longest string
possible, which would have allowed only a few hundred such operations in a script. The compiler now joins two at a time.

## Figures

All come from a 32-core EPYC virtual machine that was running other work. The same benchmark varied twofold.

`BenchmarkStep` runs 22 endless scripts, each with another kind of work. The first guess was 10 ns a step. Twenty-one took from 0.7 to 28 ns, and plain
instructions 15 to 21, so the budgets were cut to 30,000 steps on the event loop and 60 million off it. The outlier is a miss through 18 `__index` tables, at 150 ns.
Watching for it would slow every field access, so chains are limited to 20, and such a script can hold the loop for about 5 ms.

A script that holds four seats (four `GET`, four `SET PX` and an `INCR`), in 25 alternating runs:

| | Best | Median |
|---|---|---|
| Baton, `BenchmarkSeatHold` on one core, with no network or disk | 4.9 µs | 9.1 µs |
| Valkey 9.1, its own `usec_per_call` for `EVALSHA` | 8.1 µs | 13.0 µs |
