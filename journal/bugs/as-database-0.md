# `--as-database 0` touched every database

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `baton import --as-database 0 --replace` deleted all the other databases, and the way back followed all sixteen.

**Cause.** 0 also stood for "no flag".

**Fix.** Whether the flag was given is kept apart from its number.

**Test.** `TestImportAsDatabase0TouchesNoOther`.

**Cost.** A command that passed `--as-database 0` and wanted all databases must drop the flag.
