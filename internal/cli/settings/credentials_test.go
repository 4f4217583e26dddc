package settings

import "testing"

func TestNewCredentialsAreToldFromOtherSettings(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("BATON_PASSWORD", "old")
	start(t, "--dir", dir)
	for _, row := range []struct {
		password, flag string
		want           bool
	}{
		{"old", "--zone=b", false},
		{"", "--zone=b", false},
		{"new", "--zone=b", true},
		{"", "--users-file=/users", true},
	} {
		t.Setenv("BATON_PASSWORD", row.password)
		e, err := load("--dir", dir, row.flag)
		if err != nil || e.ChangesCredentials() != row.want {
			t.Errorf("password %q and %s: the answer is not %t (%v)", row.password, row.flag, row.want, err)
		}
	}
}
