# redis-py 4.3 could not read `ACL LOG`, and a gateway's lacked a script's key

**Found by** an independent tester with stock clients (a model), at 4f054195.

**How it showed.** `acl_log()` and `client_info()` raised `KeyError`. And a gateway's entry for a key that a script was refused had an empty `object`.

**Cause.** That client takes fourteen fields of a connection's description as numbers, and Baton gave three. A gateway learns of a script's refusal only from the error's text, which did not name the key.

**Fix.** `CLIENT INFO` and `ACL LOG` give the other fields as constants. `CLIENT LIST` does not, since there a false `idle=0` could mislead.

**Test.** `TestAClientsOwnDescriptionHasTheNumbersThatParsersRequire`.

**The script's key is open:** `TestKnownIssueAGatewaysAuditLogLacksTheKeyThatAScriptWasRefused`. Quoting it in the error was built and undone. `TestAUserReachesOnlyItsOwnKeys` failed, and rightly: a limited user can run a script that another has loaded, and would learn the name of a key from it. The key has to reach the gateway beside the reply, which needs a new field on the links. It is in the node's log meanwhile.
