// Store is a sink for `baton follow`. It appends each batch to a file and acknowledges it, unless it crashes first.
package main

import (
	"bufio"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
)

func main() {
	file, err := os.OpenFile(os.Args[1], os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		log.Fatal(err)
	}
	var batch []byte
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var number int
		if _, err := fmt.Sscanf(lines.Text(), `{"type":"batch","number":%d}`, &number); err != nil {
			batch = append(append(batch, lines.Bytes()...), '\n')
			continue
		}
		if rand.IntN(20) == 0 {
			os.Exit(1)
		}
		if _, err := file.Write(batch); err != nil {
			log.Fatal(err)
		}
		batch = nil
		fmt.Println("ack", number)
	}
}
