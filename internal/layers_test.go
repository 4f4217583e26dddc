// Package internal_test keeps the direction of imports.
package internal_test

import (
	"go/build"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// folders lists the top folders, lowest first. None may import a later one.
var folders = strings.Fields("format platform storage cluster replica control front node cli testing")

// layers lists the packages that run inside a node, lowest first. Each may import only lower layers.
var layers = []string{
	"platform/pulse",
	"format platform/host platform/huge platform/invariant platform/poison replica/admit storage/eviction",
	"cluster/admin cluster/timing front/resp front/script/codegen front/sketch platform/prefetch platform/rank platform/sealing platform/stats storage/record storage/store/arena",
	"control/detect cluster/partmap front/auth front/once front/script front/trail platform/allowance platform/diskguard platform/loop platform/scheduler storage/blockfile storage/store",
	"front/audit storage/clockfile storage/frame storage/spare storage/timeline",
	"front/rdb",
	"control/placement front/command cluster/peer storage/history storage/journal storage/scrub",
	"control/consensus control/finder front/conn front/multi front/news front/pubsub",
	"replica/ledger replica/log",
	"replica/bookings replica/clock replica/files replica/keys replica/names replica/waits",
	"replica/tables replica/upkeep",
	"control/controller replica/partition",
	"front/gateway/errtext front/gateway/moving front/gateway/span",
	"front/gateway/base",
	"front/gateway/admit",
	"front/gateway/link",
	"front/gateway/queue front/gateway/report front/gateway/topics",
	"front/gateway/spread front/gateway/tracking",
	"front/gateway/client",
	"front/gateway front/gateway/forwarder replica/keeper",
	"front/exec front/hub",
	"front/across front/feed front/hearing front/inside front/relay front/sweep",
	"front/tagged front/transfer",
	"front/session replica/replication",
	"control/agent",
	"node",
}

// stateMachines also take files, sockets and randomness from nowhere but package host.
var stateMachines = []string{
	"control/agent", "control/consensus", "control/controller", "control/detect", "control/finder", "cluster/partmap", "control/placement",
	"front/gateway/admit", "front/gateway/base", "front/gateway/client", "front/gateway/forwarder", "front/gateway/link", "front/gateway/queue",
	"front/gateway/report", "front/gateway/spread", "front/gateway/topics", "front/gateway/tracking",
	"front/gateway", "front/hub", "front/multi", "front/pubsub", "platform/diskguard", "platform/loop", "cluster/peer", "platform/scheduler",
	"front/across", "replica/files", "replica/ledger", "replica/log", "replica/names", "replica/partition", "replica/tables", "replica/replication",
	"replica/bookings", "replica/clock", "replica/keys", "replica/upkeep", "replica/waits",
	"storage/blockfile", "storage/clockfile", "storage/frame", "storage/history", "storage/journal", "replica/keeper", "storage/record", "storage/scrub", "storage/spare",
}

var outsideWorld = []string{"os", "os/exec", "net", "net/http", "math/rand", "math/rand/v2", "crypto/rand"}

const prefix = "example.com/baton/"

func imports(t *testing.T, dir string) []string {
	p, err := build.ImportDir(dir, 0)
	if err != nil {
		t.Fatal(err)
	}
	return p.Imports
}

func TestImportsPointDownwards(t *testing.T) {
	lower := []string{prefix + "client"} // which imports nothing of the server
	for _, layer := range layers {
		for name := range strings.FieldsSeq(layer) {
			for _, path := range imports(t, name) {
				if strings.HasPrefix(path, prefix) && !slices.Contains(lower, strings.TrimPrefix(path, prefix+"internal/")) {
					t.Errorf("%s imports %s, which is not in a lower layer", name, path)
				}
			}
		}
		lower = append(lower, strings.Fields(layer)...)
	}
}

func TestNoFolderImportsOneAboveIt(t *testing.T) {
	list, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	height := func(path string) int {
		rest, inside := strings.CutPrefix(path, prefix+"internal/")
		if !inside {
			return -1
		}
		folder, _, _ := strings.Cut(rest, "/")
		if !slices.Contains(folders, folder) {
			t.Fatalf("the folder %s has no place in the order", folder)
		}
		return slices.Index(folders, folder)
	}
	for line := range strings.Lines(string(list)) {
		paths := strings.Fields(line)
		if strings.HasSuffix(paths[0], "test") { // a helper of tests, which no program imports
			continue
		}
		for _, path := range paths[1:] {
			if height(path) > height(paths[0]) {
				t.Errorf("%s imports %s", paths[0], path)
			}
		}
	}
}

func TestStateMachinesReachTheWorldOnlyThroughTheHost(t *testing.T) {
	for _, name := range stateMachines {
		for _, path := range imports(t, name) {
			if slices.Contains(outsideWorld, path) {
				t.Errorf("%s imports %s", name, path)
			}
		}
	}
}

func TestPublicPackagesImportNothingOfTheServer(t *testing.T) {
	for _, path := range slices.Concat(imports(t, "../changes"), imports(t, "../client")) {
		if strings.HasPrefix(path, prefix) && path != prefix+"client" {
			t.Errorf("a public package imports %s", path)
		}
	}
}

func TestTheReadmeListsJustThePackagesThatExist(t *testing.T) {
	manual, err := os.ReadFile("README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(manual), "\n## Packages\n")
	table, _, _ = strings.Cut(table, "Outside `internal/`")
	var listed []string
	folder, quoted := "", regexp.MustCompile("`([^`]+)`")
	for row := range strings.Lines(table) {
		if !strings.HasPrefix(row, "|") {
			continue
		}
		for _, name := range quoted.FindAllStringSubmatch(strings.Split(row, "|")[1], -1) {
			if strings.HasSuffix(name[1], "/") {
				folder = name[1]
			} else {
				listed = append(listed, folder+name[1])
			}
		}
	}
	list, err := exec.CommandContext(t.Context(), "go", "list", "-f", "{{if .GoFiles}}{{.ImportPath}}{{end}}", "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	existing := strings.Fields(strings.ReplaceAll(string(list), prefix+"internal/", ""))
	for _, name := range existing {
		helper := strings.HasSuffix(name, "test") && strings.Contains(string(manual), "`"+filepath.Base(name)+"`") // named below the table
		if !helper && !slices.Contains(listed, name) {
			t.Errorf("README.md does not list %s", name)
		}
	}
	for _, name := range listed {
		if !slices.Contains(existing, name) {
			t.Errorf("README.md lists %s, which does not exist", name)
		}
	}
}
