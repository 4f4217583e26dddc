# Dividing the gateway into packages

## The problem

At e4f9a9eb `front/gateway` was one package of 11,716 lines, and 12,719 just before the split. An `account` embedded its `worker`, which embedded the `Gateway`, so any method of a queue could reach anything.
36 files added methods to `client`. Speed work, credit, deferral and tracking all had to edit it at once, and nothing said what each could assume of the rest.

## The parts

Each imports only those below it, which `internal/layers_test.go` checks.

| Package | Lines | Knows the parts above it as |
|---|--:|---|
| `gateway` | 245 | |
| `forwarder` | 249 | |
| `client` | 5,415 | |
| `spread` | 582 | `Client` |
| `queue` | 3,007 | `Client`, `Pop`, `Gather`, `Bundle` |
| `topics` | 1,269 | A mailbox |
| `report` | 507 | Two functions, which list accounts and add up counts |
| `link` | 1,201 | `Traffic`, `Listener`, `Worker` |
| `admit` | 570 | A `Waiter` with one function |
| `base`, `span`, `moving`, `errtext` | 569 | |

Only `base.Thread` and `base.Process` are embedded across parts. They have the clock, the settings and the counts, and lead to no part.

Three cuts did most of the work:

- **An account became two things.** `link.Nodes` has a login's links and its map, as a link for each partition. `queue.Account` has the queues. So `topics` and `report` need no queue.
- **A window no longer points at its queue.** It needed two numbers of it, which are now a `Pressure`.
- **A request's client is an interface.** It has 20 methods, which shows how much the six ways round a slow head need. Deferral should remove most of them.

## Options

| Question | Option | Verdict |
|---|---|---|
| How a queue reaches a client | A struct of the client's counts, in `queue` | Not built. It saves two or three calls for a command, but the queue would own fields that only the client reads. |
| | An interface | Chosen. The cost is below. |
| A package for lanes | Above `queue` | Left to deferral. Today a lane is a queue, and `send` asks whether it is one. Only the span and the choice of a home could leave. |
| The order of work | One package at a time | Dropped. Every part reads the worker's clock and settings, so the first move already renamed something in nearly every file, under others' unfinished changes. |
| | One script, run again on the latest code | Chosen. |

The script had two steps. The first cut the cycles by hand, while it was still one package, and embedded the new parts for the time being so that the old selectors compiled.
The second used Go's type checker to spell those selectors out, export what crosses a border, and list each use that pointed upwards or that a new capital letter would hide. There was one of each.
A change that was written for the old package could be carried over by running the script on it. The script is of no further use, so it is not kept.

## What it costs

Instructions for an operation of the on-sale, by `scripts/cost`, one run each. Two runs of the old code differed by 2.

| | Before | After |
|---|--:|--:|
| Pipelines | 7,620 | 7,684 |
| Single commands | 11,662 | 11,712 |

The rise is in taking answers, in sending and in prefetching, which each make a call through `queue.Client`. A request is 32 bytes larger. The code has 895 more lines, which are mostly imports, interfaces and comments on exported names.

## Showing that it changes nothing

`baton-sim --trace` was compared with the tag `invariants`, and with addresses in memory left out. Six seeds each of six families gave the same 534,324 lines. Two each of seven families did again, on the code that was merged.

The first comparison differed in 30 of the 36. A shared constructor read the clock for a courier too, and `INFO` read it once more. Neither changes an answer, but a reading moves the simulator's clock.

## Carrying older patches over

Most names only gained a capital letter.

| Was | Is |
|---|---|
| `w.now`, `w.cfg`, `w.counts` | `w.Now`, `w.Config`, `w.Counts` |
| `w.weigh`, `w.isFull`, `w.excuse`, `w.overload` | In `admit.Turns` |
| `w.newRequest`, `w.recycle`, `w.unload`, `w.heat` | In `queue.Pool` |
| `w.roster`, `w.budget`, `w.successor` | In `client.Hall` |
| `a.links`, `a.level`, `a.settings`, `a.user` | In `a.Nodes` |
| `c.arrears`, `c.behindAt` | In `c.waiting` |
| `win.queue`, `win.add(r, …)` | `win.Pressure`, `r.CountAgainst(win, …)` |
| `link.send`, `link.takeAnswers` | `queue/sending.go` |
| `errUnavailable` and its kin | `errtext.Unavailable` |

## Not done

`client` is still large. It has the workers, the client's side of admission, blocking pops, transactions, bundles, trails and the handover, which all read its fields. They can leave once a client has named modes.
Many fields of `Request`, `Queue` and `Link` are exported, so the compiler guards the direction of use, and not each invariant. The tests that drive a whole gateway stay in `front/gateway`.
