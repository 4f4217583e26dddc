package wayback

import "testing"

func TestWhoMayWrite(t *testing.T) {
	categories := map[string][]string{
		"@write": {"set", "flushall", "xgroup|create"}, "@read": {"get"}, "@string": {"get", "set"}, "@dangerous": {"flushall"},
	}
	for rules, want := range map[string]bool{
		"on nopass ~* &* +@all":                         true,
		"on ~* +@all -@write":                           false,
		"off ~* +@all":                                  true,
		"on ~* +@all -@write +set":                      true,
		"on ~* +@all -@write +@string":                  true,
		"on ~* +@all -@write +@string -set":             false,
		"on ~* +@all -@string -@dangerous":              true,
		"on ~* +@all -@string -@dangerous -xgroup":      false,
		"on ~* -@all +xgroup":                           true,
		"on ~* -@all +xgroup|help +setx":                false,
		"on ~* -@all +set|key":                          true,
		"on %R~* -@all +flushall":                       true,
		"on ~* -@all +@read (~a* -@all +set)":           true,
		"on ~* -@all +set (~a* -@all +@read)":           true,
		"on ~+set -@all +@read (~a* -@all +@read +get)": false,
	} {
		if got := len(allowed(rules, categories["@write"], categories)) > 0; got != want {
			t.Errorf("%s: got %t", rules, got)
		}
	}
}
