package command

import (
	"strings"

	"example.com/baton/internal/storage/timeline"
)

// XGROUP, and the consumers that other commands create in passing.

func errNoKeyOrGroup(key, group []byte) string {
	return "NOGROUP No such key '" + clip(key, timeline.MaxNameBytes) + "' or consumer group '" + clip(group, timeline.MaxNameBytes) + "'"
}

// group returns the one that Args[1] and Args[2] name, or false after writing an error.
func (c *Call) group() (v timeline.View, group timeline.Row, ok bool) {
	if v, ok = c.timeline(c.Args[1]); ok {
		group, ok = v.Group(c.Args[2])
		ok = ok || c.fail(errNoKeyOrGroup(c.Args[1], c.Args[2]))
	}
	return v, group, ok
}

// groupOfSubcommand is group for a subcommand, whose key exists.
func (c *Call) groupOfSubcommand(v timeline.View) (timeline.Row, bool) {
	group, ok := v.Group(c.Args[3])
	return group, ok || c.fail("NOGROUP No such consumer group '"+clip(c.Args[3], timeline.MaxNameBytes)+"' for key name '"+clip(c.Args[2], timeline.MaxNameBytes)+"'")
}

func (c *Call) badSubcommand() bool {
	return c.fail("ERR unknown subcommand or wrong number of arguments for '" + clip(c.Args[1], 128) + "'. Try " + strings.ToUpper(c.name()) + " HELP.")
}

// greet notes that a consumer was seen, and creates it if need be. If its group is about to move, its row is logged
// even unchanged: a change that began with the group's row would be taken for an XGROUP's (timeline.EventName).
func greet(edit timeline.Edit, group, name []byte, now int64, groupMoves bool) {
	consumer := timeline.Row{Kind: timeline.Consumer, Group: group, Consumer: name, ActiveMs: timeline.None}
	if !edit.Find(&consumer) || consumer.SeenMs != now || groupMoves {
		consumer.SeenMs = now
		edit.Set(&consumer)
	}
}

// activate is greet for one that is given an entry.
func activate(edit timeline.Edit, group, name []byte, now int64) {
	edit.Set(&timeline.Row{Kind: timeline.Consumer, Group: group, Consumer: name, SeenMs: now, ActiveMs: now})
}

// groupOptions reads what follows the id of XGROUP CREATE or SETID.
func (c *Call) groupOptions(creates bool) (read int64, makesKey, ok bool) {
	read = timeline.None
	for args := c.Args[5:]; len(args) > 0; args = args[1:] {
		switch {
		case creates && Is(args[0], "mkstream"):
			makesKey = true
		case len(args) > 1 && Is(args[0], "entriesread"):
			args = args[1:]
			if read, ok = c.integer(args[0]); !ok || read < timeline.None && !c.fail("ERR value for ENTRIESREAD must be positive or -1") {
				return 0, false, false
			}
		default:
			return 0, false, c.badSubcommand()
		}
	}
	return read, makesKey, true
}

// managedTimeline returns XGROUP's key.
func (c *Call) managedTimeline(mayBeMissing bool) (timeline.View, bool) {
	v, ok := c.timeline(c.Args[2])
	return v, ok && (v.Exists() || mayBeMissing || c.fail("ERR The XGROUP subcommand requires the key to exist. "+
		"Note that for CREATE you may want to use the MKSTREAM option to create an empty stream automatically."))
}

func (c *Call) managedGroup() (v timeline.View, group timeline.Row, ok bool) {
	if v, ok = c.managedTimeline(false); ok {
		group, ok = c.groupOfSubcommand(v)
	}
	return v, group, ok
}

func xgroupCreate(c *Call) {
	const mostArgs = 8
	read, makesKey, ok := c.groupOptions(true)
	if !ok {
		return
	}
	v, ok := c.managedTimeline(makesKey)
	if !ok || len(c.Args) > mostArgs && !c.badSubcommand() {
		return
	}
	head := v.Head()
	group, exists := v.Group(c.Args[3])
	if group.ID, group.Count = head.ID, read; string(c.Args[4]) != timeline.WantNew {
		group.ID, ok = c.entryID(c.Args[4])
	}
	switch {
	case !ok:
	case exists:
		c.fail("BUSYGROUP Consumer Group name already exists")
	case len(group.Group) > timeline.MaxNameBytes:
		c.fail(errLongName)
	default:
		c.setRows(c.Args[2], &group, &head)
		c.Out.OK()
	}
}

func xgroupSetID(c *Call) {
	const mostArgs = 7
	read, _, ok := c.groupOptions(false)
	if !ok {
		return
	}
	v, group, ok := c.managedGroup()
	if !ok || len(c.Args) > mostArgs && !c.badSubcommand() {
		return
	}
	if group.ID, group.Count = v.Head().ID, read; string(c.Args[4]) != timeline.WantNew {
		group.ID, ok = parseEdge(c.Args[4], 0)
	}
	if ok || c.fail(errInvalidID) {
		c.setRows(c.Args[2], &group)
		c.Out.OK()
	}
}

func xgroupDestroy(c *Call) {
	if v, ok := c.managedTimeline(false); ok {
		group, exists := v.Group(c.Args[3])
		if exists {
			timeline.DestroyGroup(c.Tx, c.Args[2], &group)
		}
		c.Out.Flag(exists)
	}
}

func findConsumer(v timeline.View, group, name []byte) (consumer timeline.Row, ok bool) {
	consumer = timeline.Row{Kind: timeline.Consumer, Group: group, Consumer: name}
	ok = max(len(group), len(name)) <= timeline.MaxNameBytes && v.Find(&consumer)
	return consumer, ok
}

func (c *Call) checkName(name []byte) bool {
	return len(name) <= timeline.MaxNameBytes || c.fail(errLongName)
}

func xgroupCreateConsumer(c *Call) {
	v, group, ok := c.managedGroup()
	if !ok || !c.checkName(c.Args[4]) {
		return
	}
	consumer, exists := findConsumer(v, group.Group, c.Args[4])
	if !exists {
		consumer.SeenMs, consumer.ActiveMs = c.stamp(c.Args[2]), timeline.None
		c.setRows(c.Args[2], &consumer)
	}
	c.Out.Flag(!exists)
}

func byOwned(c *Call) int {
	v := c.anyTimeline(c.Args[2])
	if consumer, ok := findConsumer(v, c.Args[3], c.Args[4]); ok {
		return v.OwnedBy(&consumer).Len() * rowCost
	}
	return 0
}

func xgroupDelConsumer(c *Call) {
	v, group, ok := c.managedGroup()
	if !ok {
		return
	}
	consumer, exists := findConsumer(v, group.Group, c.Args[4])
	if !exists {
		c.count(0)
		return
	}
	owned := v.OwnedBy(&consumer)
	if !c.fitsRecord(owned.Len() * timeline.DismissalBytes(group.Group)) {
		return
	}
	timeline.DismissConsumer(c.Tx, c.Args[2], &consumer)
	c.count(owned.Len())
}
