# Three small scripts answered otherwise than in Redis

**Found by** an independent tester of commands and scripts (a model), who compared with Valkey 9.1.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `n .. ':' .. f()`, where `f` changes the local `n`, used the new `n`. That is wrong data, with no error. | The compiler left a local in its register. Lua does so for arithmetic, but copies it for `..`. | Copy it, unless the right side is a local or a constant. | `TestTheLeftOfAConcatenationIsReadFirst` |
| `arg` in a function with `...` was an unknown global. | Lua 5.1 keeps it from 5.0, and it was left out. | Declare it. As in Lua, it is nil if the body uses `...`. | `TestAFunctionThatIgnoresItsDotsHasArg` |
| `-tonumber(ARGV[1])` with 0 reached `HINCRBY` as `-0`, which failed after the script's earlier writes. | Numbers were formatted as floats, sign included. | Zero is sent as `0`. | `TestNegativeZeroReachesACommandAsZero` |

The same cases are in `testdata/scripts.txt`, which the differential test gives to Valkey too.

**Cost,** not measured: one more instruction for such a `..`, and one for each call of a function with `...`.
