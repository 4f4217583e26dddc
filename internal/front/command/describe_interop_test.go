//go:build interop

package command_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/baton/internal/front/command/commandtest"
)

// routing is what cluster clients take from a row of COMMAND, to choose a node.
func routing(row commandtest.Reply) string {
	var flags []string
	for _, flag := range row.Parts[2].Parts {
		if slices.Contains([]string{"pubsub", "movablekeys", "readonly"}, flag.Text) {
			flags = append(flags, flag.Text)
		}
	}
	slices.Sort(flags)
	return fmt.Sprint("arity ", row.Parts[1], ", flags ", flags, ", keys ", row.Parts[3:6])
}

func TestCommandsAreRoutedAsInValkey(t *testing.T) {
	p := newPair(t, commandtest.StartValkey(t), 2)
	for _, row := range p.do("COMMAND").Parts {
		name := row.Parts[0].Text
		theirs, err := p.valkey.Do("COMMAND", "INFO", name)
		if err != nil {
			t.Fatal(err)
		}
		if known := theirs.Parts[0]; len(known.Parts) > 0 && routing(row) != routing(known) {
			t.Errorf("%s has %s, but in Valkey %s", name, routing(row), routing(known))
		}
	}
}
