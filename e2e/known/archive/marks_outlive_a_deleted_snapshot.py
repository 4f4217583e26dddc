#!/usr/bin/env python3
"""Something deletes one of an archive's snapshots. Until its next audit, marks are reported that cannot be restored."""

import archives

archives.spoil_a_snapshot(lambda path: path.unlink())
