# Scripts read some locals at another moment than Lua does, and measured some lists otherwise

**Found by** an independent tester of clients (a model), who saw the first and third rows. A new generator of random programs found the others. The Lua manual leaves all of them open, but a script that was written for Redis can depend on them.

| How it showed | Cause | Fix |
|---|---|---|
| `(1 and a) * f()`, where `f` changes the local `a`, used the old `a`. | Lua's compiler drops an `and` or `or` that a constant decides, so `a` stays in its register. Ours copied it. | `codegen/foresight.go` works out what Lua's compiler knows, folded arithmetic included. |
| `t[a], b = f(), 0` used the old `t` and `a`. | Every table and key of a multiple assignment was copied first. | As in Lua, only a local that a later target assigns is copied. |
| `#arg` was 0 for `f(nil, nil, 3)`, and is 3 in Valkey. | Adding `n` resized the table, and `#` depends on where its array ends. | The table is made with room for `n`. |
| `#` of a list with nils differed for a constructor of over 16 items. | Lua rounds its array up. | So does Baton. |
| `#` ended at another hole once a nil had been stored in a list. | Lua reuses such a key's place if the next key's hash leads there, which puts off a resize. | A small table whose keys are all numbers follows where Lua puts each (`layout.go`). Sizing `cmsgpack`'s arrays in advance was tried first, and agreed no better. |
| The same in a table that also has names. | The layout was given up at any key but a number. | It follows strings and booleans too. Lua's own hash of strings was tried first and disagreed, since Valkey has replaced that with MurmurHash3. |

**What remains.** `#` can still differ for a table with holes that has a table or function as a key, since Lua hashes those by their address, or a string of over 256 bytes. So it can with over 64 keys outside its array, or over 1,024 in it, or [after 64 resizes and reuses of a place](small-queue-used-up-a-script.md): Lua's way can resize such a table at every step, which would use up a script's budget. The case is `e2e/known/length_of_a_list_with_holes.py`.

**Tests.** `TestALocalIsReadWhenLuaReadsIt` and `TestAListWithNilsHasLuasLength`. `TestProgramsThatChangeTheirOperandsAgreeWithValkey` and `TestLengthsOfListsWithNilsAgreeWithValkey` make the random programs, of which 50,000 each agreed once. `TestLengthsOfListsWithStoredNilsAgreeWithValkey` stores and removes keys at random.
The first ignores the sign of a NaN, which depends on the processor: `tostring(1 % 0)` is `-nan` in Valkey on x86, and `nan` here.

**Cost,** not measured: a long constructor's table takes up to an eighth more memory. Each small table with names also keeps 16 bytes for each place, and hashes each new name.
