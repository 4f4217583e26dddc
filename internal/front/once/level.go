package once

import (
	"fmt"

	"example.com/baton/internal/format"
)

const levelLabel = "level-%d"

// LevelLabel is what a gateway gives to CLIENT SETINFO LIB-VER, to say which is the latest format level that it knows.
// Nodes of every release take that command.
func LevelLabel(level format.Level) string { return fmt.Sprintf(levelLabel, level) }

// LevelOf undoes LevelLabel. A gateway that gave none knows only the oldest level.
func LevelOf(label string) (level format.Level) {
	if _, err := fmt.Sscanf(label, levelLabel, &level); err != nil {
		return format.Level3
	}
	return level
}
