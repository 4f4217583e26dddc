# A clone that is cut off, and a lone voter's old disk, pass for the real thing

**Found by** a reading of the manual's caveats (by a model).

**How it shows.** Copies of a majority of the folders, started where they cannot reach the originals, serve as the cluster. So does a cluster of one node that starts on an old copy of its folder.

**Why no fix is possible.** A node knows only its folder and what it hears. A clone that hears nothing of its original has the same bytes and the same silence as a node that was moved, which must start.
A lone voter's old folder is exactly what it would have held had it crashed at that moment, and there is nobody to ask. Refusing either would refuse every move and every restart.

Marks outside the folder, such as the machine's id or the files' inodes, change in an honest move, and stay the same in a restored virtual machine. That was reasoned through, and not built.

**What is done.** A clone that can reach its original, or a majority that can, stops. Of two on one address, the one that does not answer there stops, once [both have dialled one peer](replaced-node-came-back.md). [Addresses](../addresses.md) has the designs.

**Test.** `e2e/known/clone_out_of_reach.py` and `e2e/known/lone_voters_old_disk.py` show the limits.
