# Bugs, and what found them

| What was wrong | What found it | The test that now guards it |
|---|---|---|
| `rewound` repeated on an idle partition, and was missing if the loss came before the first commit | reading the protocol | `TestRewoundBeforeTheFirstCommit`, `TestRewoundIsToldOnce` |
| `CHANGES.COMMIT` took a position on an abandoned branch, and its refusal had no code of its own | reading the protocol | `TestRewoundIsToldOnce` |
