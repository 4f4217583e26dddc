#!/usr/bin/env python3
"""Something overwrites one of an archive's snapshots. Until an audit reads it, marks are reported that cannot be restored."""

import archives

archives.spoil_a_snapshot(lambda path: path.write_bytes(path.read_bytes().replace(b"sold", b"free")))
