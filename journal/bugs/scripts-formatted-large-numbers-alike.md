# A script formatted different 64-bit numbers alike

**Found by** an independent tester of commands (a model).

**How it showed.** `string.format` with `%x`, `%X`, `%o` or `%u` gave the text of 2^63 for every larger number. A script that stored 100 ids made 56 members.

**Cause.** The number went through a signed word.

**Fix.** It shares `struct.pack`'s unsigned conversion. These verbs also follow C in their flags, and `tonumber` with a base follows `strtoul` in signs and overflow.

**Test.** `TestUnsignedNumbersAreFormattedAndReadAsInC`, whose texts are Valkey 9.1's.

**Cost.** None.

**Still unlike Valkey,** by the same tester: `tostring(cjson.null)`, and a line comment that starts with `--[=`, which does not compile.

A tester of the fix (a model) found that `%#.4o` then printed an error of `fmt`, since the flag stood behind the precision. That is mended, with a case in the same test.
