package tagged

import (
	"bytes"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/across"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

const errOnlyDatabase0 = "ERR only database 0 has transactions across partitions"

// submitLoose hands the office a request that belongs to no track, since it may wait for other partitions, or must
// pass what waits there.
func (ln *Link) submitLoose(h *once.Header, args [][]byte) {
	x, p, tag, held := ln.x, record.PartitionID(h.Partition), h.Tag, exec.ArgBytes(args)
	ln.requests, ln.Bytes = ln.requests+1, ln.Bytes+held
	ln.audit.noteLoose(1, held)
	answer := func(status once.Status, b []byte) {
		ln.audit.noteLoose(-1, -held)
		if ln.requests, ln.Bytes = ln.requests-1, ln.Bytes-held; !ln.closed {
			ln.conn.Give(once.Answer{Tag: tag, Status: status, Bytes: b})
			x.Task.Post()
		}
	}
	if h.Verb == once.Loan {
		ln.office.Serve(p, bytes.Join(args, nil), answer)
		return
	}
	k := x.Env.Keeper()
	slot, _ := k.Env.Settings.SlotsOf(p)
	c, v := x.Locate(k, p)
	if c == nil {
		x.Worker.Refusals.Add(1)
		answer(once.Retry, []byte(x.Env.RefusalFor(v).Wording(slot)))
		return
	}
	if h.Verb == once.Skip {
		id, _ := once.Number(args[0])
		n := partition.Numbered{User: ln.user, ID: record.RequestID(id)}
		n.Floor, _ = once.Number(args[1])
		n.Number, _ = once.Number(args[2])
		ln.office.Skip(c, n, answer)
		return
	}
	past, _ := once.ParsePast(args[0])
	req := &across.Request{Copy: c, Proto: h.Proto, Past: past, Wanted: func() bool { return !ln.closed }, Answer: answer}
	if ln.reader == nil {
		ln.reader = &track{link: ln, runner: ln.newRunner()}
	}
	tr := ln.reader
	tr.copy, tr.firstSlot, tr.header, tr.sentAs, tr.Client = c, slot, *h, h.Verb, ln.clientIn(0)
	tr.Call.Client = tr.Client
	if tr.header.Verb = h.Plain(); h.Number == 0 {
		tr.header.Verb = once.Read
	}
	tr.read(req, exec.OwnArgs(args[1:]))
	if req.Job.HasScript() && tr.ofGateway() {
		req.Running = func() {
			if !ln.closed {
				ln.conn.Give(once.Answer{Tag: tag, Status: once.Running})
				x.Task.Post()
			}
		}
	}
	ln.office.Run(req)
}

// read makes a transaction of a request's commands.
func (tr *track) read(req *across.Request, args [][]byte) {
	j := &req.Job
	*j = exec.Job{Slot: tr.firstSlot, Access: tr.Client.Access, Tagged: true, Mails: tr.header.Verb == once.Write}
	for args = cutBrief(j, args); len(args) > 0 && j.Failure == ""; {
		words, rest, _ := once.CutCommand(args)
		if !command.Is(words[0], "watch") {
			break
		}
		j.Failure, args = tr.readWatch(req, words), rest
	}
	if j.Failure == "" {
		j.Failure = tr.assemble(j, args)
	}
	switch {
	case j.Failure != "":
	case partmap.DatabaseOfSlot(tr.firstSlot) != 0:
		j.Failure = errOnlyDatabase0
	case len(j.Watches) > 0, len(req.Watches) > 0 && (!j.Exec || !j.Mails):
		j.Failure = command.ErrTextSyntax
	case len(j.Steps) == 1 && !j.Exec && j.Steps[0].Spec.Publishes():
		j.Failure = errNotTagged
	}
	if req.Client, tr.steps = tr.Client, nil; tr.header.Verb == once.Write {
		tr.number(j)
		j.Numbered = new(tr.numbered)
	} else if j.Failure != "" {
		j.Fail(j.Failure)
	}
}

// readWatch is given WATCH, where the watch began, and keys.
func (tr *track) readWatch(req *across.Request, words [][]byte) (failure string) {
	if len(words) < 3 || len(req.Watches)+len(words)-2 > once.MaxWatches {
		return command.ErrTextSyntax
	}
	since, ok := parseReceipt(words[1])
	if !ok {
		return command.ErrTextSyntax
	}
	words = words[1:]
	words[0] = []byte("watch")
	spec, _ := command.Lookup(words)
	for _, key := range words[1:] {
		req.Watches = append(req.Watches, across.Watch{Key: key, Since: since})
	}
	return tr.admit(spec, words)
}
