# A pasted no-break space in a settings file was refused with no cause

**Found by** an independent tester of what Baton assumes of the outside (a model).

**How it showed.** With one after `zone:` in line 1, the node said "yaml: line 2: mapping values are not allowed in this context". TOML and JSON named the wrong character.

**Cause.** The libraries' messages were passed on alone.

**Fix.** A file that does not parse is searched for unusual spaces and invisible characters, and the first is named with its line. A file that parses may still have them in values and comments.

**Test.** `TestAPastedSpaceThatSpoilsAFileIsNamed`.

**Cost.** None.
