//go:build interop

package e2e_test

import "testing"

func TestImportNamesAStreamWhoseIdsForDroppingRepeatsItCannotBring(t *testing.T) {
	if *redisProgram == "valkey-server" {
		t.Skip("only Redis has IDMP, and CI runs this test with that too")
	}
	const why = "IDMP's ids"
	m := newMove(t)
	s := m.source("--stream-idmp-duration", "3600")
	importing := m.importing(s)
	m.do(s.client, "XADD orders * seat 1", "XADD orders IDMP shop 2 * seat 2")
	if err := importing.stop(); err == nil || !importing.said("key=orders") || !importing.said(why) {
		t.Errorf("the import of a stream that got an id ended with %v", err)
	}
	m.refuses("differ in 1 key", "import", "--verify", s.url)

	importing = m.importing(s)
	importing.await(why)
	m.do(s.client, "XCFGSET orders IDMP-DURATION 1")
	m.must(importing.stop())
	m.wantSame("once the ids are cleared", m.contents(s.client), m.contents(m.baton(0)))
}
