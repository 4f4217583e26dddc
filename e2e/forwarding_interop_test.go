//go:build linux && interop

package e2e_test

import (
	"testing"

	"example.com/baton/internal/testing/testcluster"
)

func TestALevel4ReleaseHoldsAForwardedScriptToItsUsersRights(t *testing.T) {
	last, this := releases(t)
	forwardAScript(t, testcluster.Options{Binary: last}, func(n *testcluster.Node) {
		noError(t, n.Terminate())
		n.Binary = this
		noError(t, n.Restart(t.Context()))
	})
}
