package command

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"example.com/baton/internal/front/auth"
)

var update = flag.Bool("update", false, "rewrite the tables of commands")

func TestReferenceIsCurrent(t *testing.T) {
	internal := func(g group) bool { return g.name == "once" }
	checkReference(t, "../../../docs/commands.md", func(g group) bool { return !internal(g) })
	checkReference(t, "../once/README.md", internal)
}

func checkReference(t *testing.T, path string, lists func(group) bool) {
	const marker = "<!-- The rest is made by: go test ./internal/front/command -run Reference -update -->\n"
	page, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	prose, _, _ := strings.Cut(string(page), marker)
	want := prose + marker + reference(lists)
	if *update {
		err = os.WriteFile(path, []byte(want), 0o644)
	} else if string(page) != want {
		t.Errorf("%s is out of date: run this test with -update", path)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func reference(lists func(group) bool) string {
	var text strings.Builder
	for _, g := range groups {
		if !lists(g) {
			continue
		}
		fmt.Fprintf(&text, "\n### %s\n\n| Command | What it does | Right | Notes |\n|---|---|---|---|\n", g.title)
		for _, top := range g.specs {
			for _, s := range top.family() {
				if s.subcommands != nil && s.Run == nil || strings.HasSuffix(s.Name, "|help") {
					continue
				}
				rights := wordsOf(when(s.Rights&auth.Data == auth.Read, "read"), when(s.Rights&auth.Data == auth.Data, "data"), when(s.Rights&auth.Streams != 0, "streams"),
					when(s.Rights&auth.Admin != 0, "admin"), when(s.NoAuth, "before `AUTH`"))
				notes := wordsOf(when(s.Grows, "grows"), when(s.Write && !s.Grows, "writes"),
					when(s.Scope != Keyed && !s.NoScript, "also in scripts"), when(s.NoMulti, "not in `MULTI`"))
				fmt.Fprintf(&text, "| `%s` | %s | %s | %s |\n",
					strings.ReplaceAll(s.Usage(), "|", `\|`), s.summary, strings.Join(rights, ", "), strings.Join(notes, ", "))
			}
		}
	}
	return text.String()
}
