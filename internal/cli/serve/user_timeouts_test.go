package serve

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/auth"
)

func TestUserTimeoutsAreReadAndChecked(t *testing.T) {
	users, err := auth.ParseUsers("celery data one\nshop data two")
	if err != nil {
		t.Fatal(err)
	}
	for text, want := range map[string]string{
		"shop=2s, celery=1m": "celery=1m0s,shop=2s",
		"celery":             "is not a user and a time",
		"=5s":                "is not a user and a time",
		"celery=5":           "is not a user and a time",
		"celery=1s":          "must be from --timeout",
		"celery=2m":          "must be from --timeout",
		"celry=50s":          "is not in --users-file",
	} {
		var u userTimeouts
		err := u.Set(text)
		got := u.String()
		if err = cmp.Or(err, u.check(2*time.Second), u.checkNames(users)); err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%s gives %q, want %q", text, got, want)
		}
	}
}
