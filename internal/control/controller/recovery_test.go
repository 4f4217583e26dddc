package controller

import (
	"testing"
	"time"
)

func TestARecoveryWaitsForAMemberThatIsLoading(t *testing.T) {
	loading := func(then func(*board)) func(*board) {
		return func(o *board) {
			o.restart(a, b, c)
			o.reports[c].Loading = true
			o.answer(a, 1, 5)
			o.answer(b, 1, 5)
			o.run(time.Minute)
			then(o)
		}
	}
	checkRows(t, []row{
		{"its copy beats two old ones", loading(func(o *board) { o.answer(c, 1, 9) }), "c'ab: recovery"},
		{"it dies", loading(func(o *board) { o.kill(c); o.run(time.Second) }), "a'bc: recovery"},
		{"it never ends", loading(func(o *board) { o.run(time.Minute + time.Second) }), "a'bc: recovery"},
	})
}
