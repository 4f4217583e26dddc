package e2e_test

import (
	"os"
	"regexp"
	"testing"
)

func TestTheImageHasWhatTheToolsNeed(t *testing.T) {
	file := succeeds(os.ReadFile("../packaging/Containerfile"))(t)
	for what, pattern := range map[string]string{
		"a folder for temporary files": `(?s)mkdir -m 1777 /out/tmp\b.*FROM scratch.*COPY [^\n]* /out/ /\n`,
		"authorities where Go looks":   `(?s)FROM scratch.*COPY [^\n]*/ca-certificates\.crt /etc/ssl/certs/\n`,
	} {
		if !regexp.MustCompile(pattern).Match(file) {
			t.Errorf("it lacks %s", what)
		}
	}
}
