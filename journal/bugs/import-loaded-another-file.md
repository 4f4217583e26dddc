# `import --replace` checked one file and loaded another

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Valkey was flushed while the import deleted the old keys, and so saved an empty `dump.rdb`. The import loaded that and exited with 0, and neither side had any of 100,000 keys.

**Cause.** It opened each path twice.

**Fix.** It opens each once. A file that is written in place meanwhile, which no server does, is an error. A copy in `TMPDIR` would outlast that too, but an import of files has never needed room there.

**Test.** `TestImportLoadsTheFileThatItChecked` and `TestAFileThatIsWrittenInPlaceIsRefused`.

**Cost.** One descriptor for each file.
