package main

import (
	"go/parser"
	"go/token"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

func TestEveryBugStillFitsTheSource(t *testing.T) {
	for _, b := range slices.Concat(bugs, faults) {
		files, err := b.sources("../../..")
		if err != nil {
			t.Error(err)
		}
		for path, text := range files {
			if _, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution); err != nil {
				t.Errorf("%s: %v", b.name, err)
			}
		}
	}
}

func TestEveryBugHasACheckInTheShortRun(t *testing.T) {
	for _, b := range bugs {
		pkg, name, _ := strings.Cut(b.test, ".")
		switch {
		case b.test == "" && b.odds != common:
			t.Errorf("%s needs a focused test", b.name)
		case b.test != "" && !declares(t, "../../"+pkg, name):
			t.Errorf("%s names %s, which does not exist", b.name, b.test)
		}
	}
}

func declares(t *testing.T, dir, test string) bool {
	paths, err := filepath.Glob(dir + "/*_test.go")
	if err != nil {
		t.Fatal(err)
	}
	return slices.ContainsFunc(paths, func(path string) bool {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return strings.Contains(string(text), "func "+test+"(")
	})
}

func TestPromisesNameTestsThatExist(t *testing.T) {
	page, err := os.ReadFile("../README.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(string(page), -1) {
		if !declares(t, "../../*/*", name) && !declares(t, "../../node", name) && !declares(t, "../../../e2e", name) {
			t.Errorf("there is no %s", name)
		}
	}
}

func TestOnlyTheSymptomCountsAsACatch(t *testing.T) {
	const out = "FAIL cluster seed 3: no progress\nreplay: go run\n\nFAIL cluster seed 12: P5 progress: a\nP7 refused: b\nreplay: go run\n\n"
	stops := 0
	s := &search{symptom: regexp.MustCompile("P7"), stop: func() { stops++ }}
	if _, err := io.Copy(s, iotest.OneByteReader(strings.NewReader(out))); err != nil {
		t.Fatal(err)
	}
	if s.caught == nil || s.caught.seed != 12 || s.caught.why != "P7 refused: b" || stops != 1 {
		t.Errorf("caught %#v, and stopped %d times", s.caught, stops)
	}
}
