# A trim before a node's first map cost a name its history

**Found by** an independent tester of streams (a model), at 4f054195.

**How it showed.** In an upgraded cluster, a node started on a full disk and trimmed. Once it was the active again, a named consumer got `trimmed` and a snapshot, though two other copies had its changes.

**Cause.** At format level 4 a full disk gives such changes up, and at level 5 it fetches them back. A copy took its level from its entry in the map, and had none yet.

**Fix.** Until it has one, a trim goes by the level that the node's folder is stamped with. To wait for the map would not do, since storing one may need the room.

**Test.** `TestHistoryThatANodeTrimsBeforeItsFirstMapIsFetchedBack`.
