package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
)

// tolerance is how far a total may rise above its figure.
const tolerance = 0.02

// counts has a case's instructions for each operation, by stage.
type counts map[string]int

// figures has the recorded counts, by case.
type figures map[string]counts

func readFigures(path string) (figures, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	f := figures{}
	if err := json.Unmarshal(text, &f); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return f, nil
}

func (f figures) write(path string) error {
	text, err := json.MarshalIndent(f, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

func (c counts) total() (sum int) {
	for _, n := range c {
		sum += n
	}
	return sum - c[byTheClock]
}

// judge returns an error if a case has risen too far.
func judge(out io.Writer, name string, counted, recorded counts) error {
	switch now, then := float64(counted.total()), float64(recorded.total()); {
	case now > then*(1+tolerance):
		return fmt.Errorf("%s takes %.0f instructions, and its figure is %.0f: if that is meant, run scripts/cost --record", name, now, then)
	case now < then*(1-tolerance):
		fmt.Fprintf(out, "%s has fallen: keep that gain by scripts/cost --record\n\n", name)
	}
	return nil
}

func (p profile) counts() counts {
	c := counts{}
	for stage, functions := range p {
		sum := 0.0
		for _, n := range functions {
			sum += n
		}
		c[stage] = int(math.Round(sum))
	}
	return c
}

// print lists the stages beside their figures, and under each its dearest functions.
func (p profile) print(out io.Writer, name string, recorded counts, functions int) {
	row := func(title string, now, then int) {
		fmt.Fprintf(out, "%-56s %8d %8d %+7d\n", title, now, then, now-then)
	}
	counted := p.counts()
	fmt.Fprintf(out, "%-56s %8s %8s %7s\n", name, "counted", "recorded", "change")
	for _, stage := range dearestFirst(counted) {
		row("  "+stage, counted[stage], recorded[stage])
		all := dearestFirst(p[stage])
		for _, function := range all[:min(len(all), max(functions, 0))] {
			fmt.Fprintf(out, "      %-50.50s %8.0f\n", function, p[stage][function])
		}
	}
	row("total of "+name, counted.total(), recorded.total())
	fmt.Fprintln(out)
}

func dearestFirst[N int | float64](costs map[string]N) []string {
	return slices.SortedFunc(maps.Keys(costs), func(a, b string) int { return cmp.Or(cmp.Compare(costs[b], costs[a]), cmp.Compare(a, b)) })
}
