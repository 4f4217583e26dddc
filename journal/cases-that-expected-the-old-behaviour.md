# Cases that expected the old behaviour

Eight of the scripts that first showed bugs cannot pass unchanged, since their fixes changed what they rely on. Each bug's file names the test that replaces its script.

| Bug | What the script relies on | How its copy differs |
|---|---|---|
| [Recommended settings](bugs/recommended-settings-lose-jobs.md) | The old settings, which are written into it | It has the manual's. |
| A removed password, [twice](bugs/removed-password-strands-connections.md) | The password's connections stay open | It logs in again if it is closed. |
| [Another cluster](bugs/another-cluster-at-a-known-address.md) | A gateway adopts a new cluster | It wants no write there, and no broken link. |
| [Streams after `AUTH`](bugs/streams-outlived-their-user.md) | That `AUTH` succeeds | It may be refused. Nothing may leak. |
| [Watches' memory](bugs/watches-and-filters-outside-the-allowance.md) | Every `WATCH` succeeds or waits | It may get `OOM`, under the same bound. |
| [A removed voter](bugs/voters-waited-for-a-removed-node.md) | The node exits during the cut | The cut heals if it has not after 10 s. |
| [Patterns](bugs/patterns-stall-publish.md) | A channel's name of 64 KiB is matched | That `PUBLISH` may be refused. |

An independent tester (a model) compared the copies with the originals, and ran them on 70cda98. All but the first fail there; that bug was in the manual, which `interop/docs_test.go` ties to the tested settings.
It found two too loose: one watched the links for no time at all, and one took any error for `OOM`. Both were tightened.

Two later scripts cannot be set up any more. A developer who wrote neither fix (a model) compared them with their tests, by reading.

| Script | Why not | Its tests |
|---|---|---|
| The way back deletes a large foreign key at a flush | A way back refuses a Redis that has no seal and is not empty. | `TestTheWayBackNeedsASealOrAnEmptyRedis` has that refusal. `TestTheWayBackNeverTouchesWhatTheImportLeftOut` keeps keys of over 16 MiB through a flush, though a string and a list, where the script had a hash. `TestTheWayBackEndsOnceRedisIsNotItsOwn` keeps a key that came later. |
| [The rollout policy is applied again](bugs/rollout-policy-froze.md) | The policy has moved to another folder. | `TestTheRolloutPolicyStaysCurrentWhenManifestsAreDeletedAndAppliedAgain` deletes every manifest with a pod down, and then wants both verdicts to follow the status. |
