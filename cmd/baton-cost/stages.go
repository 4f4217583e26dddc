package main

import (
	"regexp"
	"slices"
	"strings"
)

// A function's instructions belong to the first stage whose pattern matches anything on its stack. Stages only explain a
// total. A pattern that has gone stale moves instructions between them, and so fails nothing, unless it is that of byTheClock.
type stage struct {
	name    string
	pattern *regexp.Regexp
}

func newStage(name, pattern string) stage { return stage{name, regexp.MustCompile(pattern)} }

// byTheClock is no part of a total. Its work comes in lumps, some rarer than a case is long, so a slight shift in time
// would move a total by more than the tolerance.
const byTheClock = "ticks and control (not in the total)"

var nodeStages = []stage{
	newStage("journal", `\(\*Journal\)\.(writeNext|gather|write|settle|Run)|journal\.\(\*batch`),
	newStage("replicas: apply", `\(\*Store\)\.Apply`),
	newStage("replicas: take", `replication\.\(\*receiver|\(\*Inlet\)|\.(take|open)Row`),
	newStage("sending to replicas", `replication\.\(\*sender|\(\*Outlet\)`),
	newStage("streams", `front/feed[./]|\(\*reminder\)`),
	newStage(byTheClock, `/control/|etcd|/keeper\.|node\.\(\*member|\(\*Copy\)\.(Tick|Expire)`),
	newStage("scripts", `\.RunScript`),
	newStage("commands and store", `\(\*Spec\)\.Perform|\(\*Store\)\.(Release|Glance)|\(\*Spec\)\.Show`),
	newStage("record, log and frame", `\(\*Txn\)\.(Prepare|endWrite)|\(\*Lane\)\.(Append|EndRound|StartRound)`),
	newStage("parsing", `\(\*Parser\)|\.parseGroup|tagged\.Parse|\(\*Reader\)\.cut$|\.findCommand`),
	newStage("prefetching", `partition\.LookAhead|\(\*lookahead\)|\.foresee|\.[wW]arm[A-Z]`),
	newStage("answers and gates", `\.(queue|add)Answer|\.(share|ShareGlance|EndGlance|MayShare)$|\(\*(Link|Executor)\)\.(Release|Hold)|\.endRead|\(\*session\)\.answer`),
	newStage("dispatch and checks", `/front/`),
	newStage("event loop and the rest", ``),
}

var gatewayStages = []stage{
	newStage("prefetching", `\.[wW]arm[A-Z]`),
	newStage("parsing commands", `\(\*Parser\)`),
	newStage("queues and sending", `\(\*[qQ]ueue\)\.([aA]dd|[sS]end)|\(\*[lL]ink\)\.[fF]inish`),
	newStage("admission", `\.[aA]dmit$`),
	newStage("starting commands", `\.[sS]tartCommands`),
	newStage("taking answers", `\.[tT]akeAnswers|\(\*[lL]ink\)\.[rR]un`),
	newStage("writing to clients", `\(\*[cC]lient\)\.[fF]inish`),
	newStage("reading clients", `\(\*[cC]lient\)\.`),
	newStage("event loop and the rest", ``),
}

func (c costCase) stages() []stage {
	if c.ofGateway {
		return gatewayStages
	}
	return nodeStages
}

// profile has the instructions for each operation, by stage and function.
type profile map[string]map[string]float64

func (p profile) add(stages []stage, stack []string, instructions float64) {
	if stack = ownFrames(stack); stack == nil {
		return
	}
	i := slices.IndexFunc(stages, func(s stage) bool { return slices.ContainsFunc(stack, s.pattern.MatchString) })
	name := stages[i].name
	if p[name] == nil {
		p[name] = map[string]float64{}
	}
	p[name][stack[0][strings.LastIndex(stack[0], "/")+1:]] += instructions
}

// ownFrames returns a stack's frames within the server's thread, or nil if the work is the simulator's, which stands
// for the kernel. Callgrind does not follow Go's switches of stack, so the frames beyond those are stale.
func ownFrames(stack []string) []string {
	inServer := false
	for i, function := range stack {
		switch {
		case strings.Contains(function, "/simhost.") && !inServer:
			return nil
		case strings.Contains(function, "/simhost."):
			return stack[:i]
		case strings.HasSuffix(function, "(*Loop).Run"):
			return stack[:i+1]
		}
		inServer = inServer || strings.HasPrefix(function, "example.com/baton/") || strings.Contains(function, "etcd")
	}
	if !inServer {
		return nil
	}
	return stack
}
