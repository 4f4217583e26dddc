# Why Baton runs Lua itself

Baton first ran its own compiler's output on gopher-lua's VM, and looked into that VM through structs that
repeated its private layouts (`script-limits.md`; the last commit with that design is 7b5e2cb). Two things ended it.

- **Wrong answers that no hook could reach.** `t = {} t[5] = 1` had length 5, so `table.insert` landed at 6. The library keeps
  every whole key below a limit in one array, and reads only from there, so such a key cannot live anywhere else. For the
  same reason `{[1e6] = 1}` took 16 MB. `1 % 0.1` was 0.1, and `#` heeded `__len`.
- **An upgrade could corrupt memory.** A test compared the layouts, but not what the fields meant.

## Options

| | Verdict |
|---|---|
| Mend each case in the hook, and check the layouts at start | Not built. The length needs a second size for each table, and the library's table has no room for one. |
| Fork the library | Not built. We used only its loop and its tables, and both needed changing. |
| **Write the loop and the tables** | Built. The compiler and all builtins were ours already. The parser and the plain values are still the library's, through its public API. |

The hook, the mirrors, a write to an unexported field and the packing of instructions into 32 bits all went.

## Tables

The manual lets `#` name any border, so the old answer was legal. But scripts are written against the real Lua, where the border
depends on the size of the array part. So tables grow by Lua's rule, and `TestLengthsOfSparseTablesAgreeWithValkey` compares
the length after each of up to 30 random insertions. After a removal Baton may name another border: Lua's choice then depends on hash
collisions. Fields keep their order of insertion, since a script must give the same result on every node.

`goto` is reserved by the parser, which has no setting for it. The compiler spells those letters another way before parsing.

## Figures

One core of a busy 32-core virtual machine, both versions taken in turn.

| | Library's VM with the hook | Own interpreter |
|---|---|---|
| `BenchmarkSeatHold`, best and median of 7 | 5.2 and 6.2 µs | 3.9 and 4.6 µs |
| `BenchmarkStep`, the dearest of 22 kinds of step | 124 ns | 14 ns |

The dearest step was a miss through 18 `__index` tables, which the hook could not afford to watch. Each link is now paid
for, so the limit on such a chain rose from 20 to Lua's 100. Against Valkey 9.1, 20,000 random programs and 20,000 random tables gave no difference.

## What still differs

A power can differ from C's [in the last bit](bugs/powers-differ-from-valkey.md). No manual fixes that bit.
`math.log10` was mended, since scripts count digits with it and it was wrong at an exact power of ten.
