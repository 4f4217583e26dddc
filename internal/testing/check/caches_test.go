package check_test

import (
	"slices"
	"testing"

	"example.com/baton/internal/testing/check"
)

func TestTheRulesOfCaches(t *testing.T) {
	cache := events{{Kind: check.KindCache, Source: "x", Database: 1}}
	read := alone(1, 5000, 10, "GET a", nil)
	keptUntil := func(ms int64) events {
		return events{with(read, func(e *check.Event) { e.Kind, e.Ended = check.KindCached, ms*1e6 })}
	}
	changed := slices.Concat(cache, events{read, alone(2, 6000, 10, "SET a 1", "OK"), alone(3, 7000, 10, "GET a", "1")})
	page := func(ms int64, reply any) check.Event { return alone(2, ms, 10, "GET r:@1.page", reply) }
	written := slices.Concat(cache, events{alone(1, 5000, 10, "SET r:@1.page v", "OK")})
	refused := func(key string) events {
		return events{alone(1, 5000, 10, "SET "+key+" v", check.Error{Text: "OOM command not allowed when used memory > 'maxmemory'."})}
	}
	checkExcuses(t, map[string]excuse{
		"a value changes":         {changed, keptUntil(7400), keptUntil(7600), check.RuleStale},
		"it was dropped long ago": {append(events{aIsOut}, changed...), keptUntil(5100), keptUntil(11600), check.RuleStale},
		"its partition is out":    {slices.Concat(changed, keptUntil(11400)), events{aIsOut}, events{faultOf("spare:1", "", 4000, 0)}, check.RuleStale},
		"its gateway is frozen":   {slices.Concat(changed, keptUntil(15000)), events{faultOf("g:1", "", 7100, 14900)}, events{aIsOut}, check.RuleStale},
		"an evicted key is back":  {written, events{page(6000, "v"), page(7000, nil)}, events{page(6000, nil), page(7000, "v")}, check.RuleEvicted},
		"it has another value":    {written, events{page(6000, "v")}, events{page(6000, "w")}, check.RuleEvicted},
		"database 0 has no room":  {cache, refused("r:@1.page"), refused("a"), check.RuleEvicted},
		"a key leaves database 0": {append(events{alone(3, 4000, 10, "SET a v", "OK")}, written...), events{page(6000, nil)}, events{read}, check.RuleLinearizable},
	})
}
