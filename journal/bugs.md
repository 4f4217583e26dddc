# Bugs, and what found them

| What was wrong | What found it | The test that now guards it |
|---|---|---|
