package redisio

import "time"

// A way back must tell an import's deletions from an application's, though it may follow only some keys, and hears
// of nothing but their changes. So the import first gives each key a deadline that no application would, in the same transaction.
const replacementSign = 249_500_000_000_000 // in the year 9876

// AddReplacement queues the deletion of a key that an import replaces.
func (c *Conn) AddReplacement(key []byte) {
	c.Add("MULTI")
	c.Add("PEXPIREAT", key, Number(replacementSign))
	c.Add("DEL", key)
	c.Add("EXEC")
}

// SignsReplacement reports whether AddReplacement gave a deadline. A correction of the cluster's clock may have moved it.
func SignsReplacement(deadlineMs int64) bool {
	margin := (24 * time.Hour).Milliseconds()
	return replacementSign-margin < deadlineMs && deadlineMs < replacementSign+margin
}
