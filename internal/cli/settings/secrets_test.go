package settings

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestACommentIsNeverTakenForACredential(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	for _, text := range []string{"# Managed by Ansible\nk3y\n", "k3y\r\n#Ansible\r\n", "\uFEFF# Ansible\n", "  # Ansible\nk3y\n"} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		secrets, err := SecretsOf("secret", Path(path))
		if err == nil || !strings.Contains(err.Error(), "starts with #") || strings.Contains(err.Error(), "Ansible") {
			t.Errorf("%q gave %q, %v", text, secrets, err)
		}
	}
}

func TestASecretFromAVariableIsKeptThoughItLooksLikeAComment(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	if err := keepSecret(path, "#k3y"); err != nil {
		t.Fatal(err)
	}
	if secret, err := Secret("secret", Path(path)); secret != "#k3y" {
		t.Errorf("got %q, %v", secret, err)
	}
}
