package settings

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"unicode"

	"github.com/pelletier/go-toml/v2"
	"go.yaml.in/yaml/v3"
)

// A file's values stay as they are spelled wherever the format allows, so that a setting's own
// parser reads them. YAML's would turn "zone: 1.10" into 1.1, and "workers: 010" into 8.

var parsers = map[string]func(text string, add func(name string, value any)) error{
	".yaml": parseYAML, ".yml": parseYAML, ".toml": parseTOML, ".json": parseJSON,
}

// readFile returns a file's settings by their names in lower case.
func readFile(path string) (map[string]any, error) {
	text, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	parse := parsers[strings.ToLower(filepath.Ext(path))]
	if parse == nil {
		return nil, fmt.Errorf("%s: the name must end in .yaml, .toml or .json", path)
	}
	values := map[string]any{}
	var twice error
	err = parse(text, func(name string, value any) {
		name = strings.ToLower(name)
		if _, ok := values[name]; ok {
			twice = fmt.Errorf("%q is already defined", name)
		}
		values[name] = value
	})
	if err != nil {
		err = errors.Join(pastedCharacter(text), err)
	}
	if err := errors.Join(err, twice); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return values, nil
}

// pastedCharacter names the first that looks like a space or like nothing. A parser blames something else for it.
func pastedCharacter(text string) error {
	for i, r := range text {
		if r > unicode.MaxASCII && unicode.In(r, unicode.White_Space, unicode.Cf) {
			return fmt.Errorf("line %d has %U, an unusual space or invisible character: type that line again", 1+strings.Count(text[:i], "\n"), r)
		}
	}
	return nil
}

func parseYAML(text string, add func(string, any)) error {
	documents := yaml.NewDecoder(strings.NewReader(text))
	for seen := false; ; {
		var document yaml.Node
		if err := documents.Decode(&document); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		switch root := document.Content[0]; {
		case root.Tag == "!!null":
			continue
		case seen:
			return fmt.Errorf("line %d: a second YAML document: put all the settings in one, without ---", document.Line)
		case root.Kind != yaml.MappingNode:
			return fmt.Errorf(`line %d: want lines such as "workers: 4"`, root.Line)
		}
		var values map[string]yaml.Node
		if err := document.Decode(&values); err != nil {
			return err
		}
		for name, node := range values {
			add(name, yamlValue(&node, false))
		}
		seen = true
	}
}

func yamlValue(node *yaml.Node, inList bool) any {
	if node.Alias != nil {
		node = node.Alias
	}
	switch {
	case node.Tag == "!!null":
		return nil
	case node.Tag == "!!float":
		return json.Number(node.Value)
	case node.Kind == yaml.ScalarNode:
		return node.Value
	case node.Kind == yaml.SequenceNode && !inList:
		items := make([]any, len(node.Content))
		for i, item := range node.Content {
			items[i] = yamlValue(item, true)
		}
		return items
	}
	return node // which no setting takes
}

func parseTOML(text string, add func(string, any)) error {
	var values map[string]any
	err := toml.Unmarshal([]byte(text), &values)
	if syntax := (*toml.DecodeError)(nil); errors.As(err, &syntax) {
		line, _ := syntax.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	for name, value := range values {
		add(name, value)
	}
	return err
}

// parseJSON goes name by name, since Unmarshal would let a second one replace the first.
func parseJSON(text string, add func(string, any)) error {
	if syntax := (*json.SyntaxError)(nil); errors.As(json.Unmarshal([]byte(text), new(json.RawMessage)), &syntax) {
		return fmt.Errorf("line %d: %w", 1+strings.Count(text[:syntax.Offset], "\n"), syntax)
	}
	tokens := json.NewDecoder(strings.NewReader(text))
	tokens.UseNumber()
	if first, _ := tokens.Token(); first != json.Delim('{') {
		return errors.New(`want an object such as {"workers": 4}`)
	}
	for tokens.More() {
		var value any
		name, err := tokens.Token()
		if err := errors.Join(err, tokens.Decode(&value)); err != nil {
			return err
		}
		add(fmt.Sprint(name), value)
	}
	return nil
}

// asText spells a file's value as a flag of this type would be given it.
func asText(value any, flagType string) (string, error) {
	wantsText := flagType == "string" || flagType == Path("").Type()
	switch value := value.(type) {
	case nil:
		return "", errors.New("it has no value")
	case string:
		return value, nil
	case json.Number:
		if f, err := value.Float64(); err == nil && !wantsText { // such as 1e9
			return strconv.FormatFloat(f, 'f', -1, 64), nil
		}
		return value.String(), nil
	case bool, int64, float64:
		if wantsText { // the spelling is gone by now
			return "", errors.New("want text: put the value in quotes")
		}
		if f, ok := value.(float64); ok {
			return strconv.FormatFloat(f, 'f', -1, 64), nil
		}
		return fmt.Sprint(value), nil
	case []any:
		if flagType != (Addrs{}).Type() {
			break
		}
		items := make([]string, len(value))
		for i, item := range value {
			var err error
			if items[i], err = asText(item, Addr("").Type()); err != nil {
				return "", err
			}
		}
		return strings.Join(items, ","), nil
	}
	return "", errors.New("want one plain value")
}
