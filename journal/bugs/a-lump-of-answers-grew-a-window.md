# After a stall, a lump of answers grew a heavy window

`TestAStallOfAllDisksAtTheStartOfASurgeLeavesNoWriteInDoubt` failed when an unrelated change dealt its timing anew. Without that change it failed under 6 of 32 seeds of its world, with one to three writes in doubt.

A window grows by what is answered in an answer's time. After a silence the first answer counts for most of that mean, on the guess that it is the oldest. But partitions answer in any order, and the first was often the request that had passed the stuck window last. The mean then stayed near 100 ms, and four answers that had taken a stall of 700 ms counted as the work of 112. Such links sent ten requests where two were due, and the node's queue reached 1.7 s.

An answer now counts as taking at least as long as its window has stood still. The test then held under 96 of 96 seeds, and served 0.7% less. `TestTheAnswersAfterAStallDoNotGrowAWindowWhicheverComesFirst` fails without the fix.

We first blamed the room that a heavy window makes for three saves. With one, 4 of 48 seeds failed where 5 had, so that stays.
