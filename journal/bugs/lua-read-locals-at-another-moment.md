# Scripts read some locals at another moment than Lua does, and measured some lists otherwise

**Found by** an independent tester of clients (a model), who saw the first and third rows. A new generator of random programs found the others. The Lua manual leaves all of them open, but a script that was written for Redis can depend on them.

| How it showed | Cause | Fix |
|---|---|---|
| `(1 and a) * f()`, where `f` changes the local `a`, used the old `a`. | Lua's compiler drops an `and` or `or` that a constant decides, so `a` stays in its register. Ours copied it. | `codegen/foresight.go` works out what Lua's compiler knows, folded arithmetic included. |
| `t[a], b = f(), 0` used the old `t` and `a`. | Every table and key of a multiple assignment was copied first. | As in Lua, only a local that a later target assigns is copied. |
| `#arg` was 0 for `f(nil, nil, 3)`, and is 3 in Valkey. | Adding `n` resized the table, and `#` depends on where its array ends. | The table is made with room for `n`. |
| `#` of a list with nils differed for a constructor of over 16 items. | Lua rounds its array up. | So does Baton. |
| `#` ended at another hole once a nil had been stored in a list. | Lua reuses such a key's place if the next key's hash leads there, which puts off a resize. | A small table whose keys are all numbers follows where Lua puts each (`layout.go`). Sizing `cmsgpack`'s arrays in advance was tried first, and agreed no better. |

**What remains.** `#` can still differ for a table with holes that also has other keys, whose hashes can be of addresses. So it can with over 64 keys outside its array, or over 1,024 in it, or [after 64 resizes and reuses of a place](small-queue-used-up-a-script.md): Lua's way can resize such a table at every step, which would use up a script's budget. The case is `e2e/known/length_of_a_list_with_holes.py`.

e3c1714b followed strings and booleans too, by Valkey's MurmurHash3, and 3,022 random programs then agreed where 67 had not. It was undone: its tester (a model) found that scripts which remove and add names in thousands of small tables ran 5 to 13 times longer.
One of 0.34 s was refused as too long, and its partition's other clients got `UNAVAILABLE`. Agreeing means resizing as often as Lua does, and either length is right by Lua's manual.

**Tests.** `TestALocalIsReadWhenLuaReadsIt` and `TestAListWithNilsHasLuasLength`. `TestProgramsThatChangeTheirOperandsAgreeWithValkey` and `TestLengthsOfListsWithNilsAgreeWithValkey` make the random programs, of which 50,000 each agreed once. `TestLengthsOfListsWithStoredNilsAgreeWithValkey` stores and removes keys at random.
The first ignores the sign of a NaN, which depends on the processor: `tostring(1 % 0)` is `-nan` in Valkey on x86, and `nan` here.

**Cost,** not measured: a long constructor's table takes up to an eighth more memory.
