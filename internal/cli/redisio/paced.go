package redisio

const (
	portionBytes = 1 << 20
	// guessedBytes stands for the size of a key if the server will not tell.
	guessedBytes = portionBytes / 16
)

// A Key is one of a database.
type Key struct {
	Database int
	Name     []byte
}

// Paced returns a function that reads the next of some keys. It asks for a portion of them at a time, since replies that
// wait in Redis count towards its maxmemory, and would have it evict keys. The connection must owe no replies.
func (f Fetch) Paced(c *Conn, keys []Key) (next func() (Held, error)) {
	for _, key := range keys {
		c.Select(key.Database)
		c.Add("MEMORY", []byte("USAGE"), key.Name, []byte("SAMPLES"), []byte("0"))
	}
	sizes := make([]int64, len(keys))
	for i := range sizes {
		size, refused := c.Replies(1)
		if sizes[i] = Int(size); refused != nil {
			sizes[i] = guessedBytes
		}
	}
	asked, taken := 0, 0
	return func() (Held, error) {
		if taken == asked {
			for bytes := int64(0); asked < len(keys) && bytes < portionBytes; asked++ {
				c.Select(keys[asked].Database)
				f.Ask(c, keys[asked].Name)
				bytes += sizes[asked]
			}
		}
		taken++
		return f.Take(c)
	}
}
