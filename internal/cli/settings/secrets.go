package settings

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"slices"
	"strings"
	"unicode"

	"example.com/baton/internal/platform/system"
)

// No flag holds a secret itself, because anyone on the machine can read a process's arguments.

// sumSuffix names the checksum beside a secret that a folder keeps. A flipped bit would otherwise make it another secret.
const sumSuffix = ".sum"

func checksum(content string) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(content))) }

// Secret is the first that SecretsOf returns, or "". It is the one to log in with.
func Secret(name string, file Path) (string, error) {
	secrets, err := SecretsOf(name, file)
	if len(secrets) == 0 {
		return "", err
	}
	return secrets[0], nil
}

// SecretsOf returns the line of the file that the flag --NAME-file gives, or its two lines during
// a rotation. Without a file it returns the variable BATON_NAME, if that is set.
func SecretsOf(name string, file Path) ([]string, error) {
	if file == "" {
		secret := os.Getenv(EnvName(name))
		if secret == "" {
			return nil, nil
		}
		if strings.ContainsAny(secret, "\r\n\uFFFD") {
			return nil, fmt.Errorf("%s must be one line of UTF-8 text", EnvName(name))
		}
		return checkEnds(EnvName(name), secret)
	}
	text, err := ReadText(file.String())
	if err != nil {
		return nil, fmt.Errorf("%s-file: %w", name, err)
	}
	sum, err := os.ReadFile(file.String() + sumSuffix)
	kept := !errors.Is(err, fs.ErrNotExist) // from a variable, which holds no comment
	if kept && string(sum) != checksum(text) {
		return nil, fmt.Errorf("%s is damaged: set %s again, or delete %[1]s%[3]s if you changed the file yourself", file, EnvName(name), sumSuffix)
	}
	lines := slices.DeleteFunc(strings.Split(text, "\n"), func(line string) bool { return strings.TrimSpace(line) == "" })
	// Skipping such a line would be a guess too, since a password may start that way.
	if !kept && slices.ContainsFunc(lines, func(line string) bool { return strings.HasPrefix(strings.TrimSpace(line), "#") }) {
		return nil, fmt.Errorf("%s-file: a line of %s starts with #, but the file takes no comments: remove the line, or give such a %[1]s in %[3]s", name, file, EnvName(name))
	}
	if len(lines) != 1 && len(lines) != 2 {
		return nil, fmt.Errorf("%s-file: %s must hold one line, the %s, or two while it is being changed", name, file, name)
	}
	return checkEnds(fmt.Sprintf("%s-file: a line of %s", name, file), lines...)
}

// checkEnds refuses what nobody sees and a client would not send. Trimming it would be a guess too.
func checkEnds(where string, secrets ...string) ([]string, error) {
	for _, secret := range secrets {
		if strings.TrimFunc(secret, func(r rune) bool { return unicode.In(r, unicode.White_Space, unicode.Cc, unicode.Cf) }) != secret {
			return nil, fmt.Errorf("%s starts or ends with a space or an invisible character: remove it", where)
		}
	}
	return secrets, nil
}

// keepSecret writes a secret and its checksum. Cut short, it leaves no checksum rather than a wrong one.
func keepSecret(path, secret string) error {
	text := secret + "\n"
	if sum, err := os.ReadFile(path + sumSuffix); err == nil && string(sum) != checksum(text) {
		if err := system.Remove(path + sumSuffix); err != nil {
			return err
		}
	}
	if err := WriteFile(path, []byte(text)); err != nil {
		return err
	}
	return WriteFile(path+sumSuffix, []byte(checksum(text)))
}

// dropSecret removes a file that keepSecret wrote. One without a checksum may be the operator's own.
func dropSecret(path string) error {
	err := system.Remove(path + sumSuffix)
	if err == nil {
		err = system.Remove(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
