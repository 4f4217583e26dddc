# Why Baton compiles Lua itself

Scripts hold seats and release locks, so a script that computes the wrong value is as bad as a lost write. The plan was to take
gopher-lua 1.1.2 whole, and to spend the effort on the sandbox. That guess was wrong.

## How we knew

A list of one-line scripts was run on Baton and on Redis 7.2. `local a, b = 1, 2; a, b = b, a` gave 2 and 2. The library's compiler
assigns to a local before it has worked out the other values.

One such fault suggests others, so a grammar was written that makes random programs of assignments, `and`, `or`, loops and
closures (`TestRandomProgramsAgreeWithValkey`).

## Options

**Mend the syntax tree before the library compiles it** (commit 799cd02). Multiple assignments went through temporaries, and `010`
became `010.0`, since the library reads it as 8. Then 6 of 2,000 random programs still disagreed with Redis:

- `x = f() and y` left `x` unchanged when `f` returned false.
- Some loops never ended, and some programs hit a nil pointer inside the VM. The pass that shortens jumps to jumps appears to read
  offsets that it has already patched as if they were labels.

No rewriting of the tree reaches the second kind. The compiler also searches a list for each constant and folds the same subtree at every
level, so it needed limits of its own to keep one `SCRIPT LOAD` from taking quadratic time.

**Write the code generator** and keep the library's parser and VM. It is about 800 lines, and optimises nothing across instructions.
Of 80,000 random programs, half run against Redis 7.2.11 and half against Valkey 9.1, none disagreed. The largest script allowed,
256 KiB, took 56 ms to parse and compile.

A fork of the library would have mended the faults that we found. It would not have given confidence about the rest.

## What it gave besides

Globals are frozen, so the generator can treat `KEYS`, `ARGV`, `redis.call` and `tonumber` as arguments of the main function.
That took a four-seat hold from 6.3 µs to 5.2 µs (best of 25 runs on a busy machine).

## What it costs

- The generator depended on the library's instruction format, and set one unexported field, until `lua-interpreter.md`.
- The tree does not tell `local function f` from `local f = function`, so the source is scanned a second time for that.
- `a .. b .. c` is two instructions.
