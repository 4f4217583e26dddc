package rig

import (
	"bufio"
	"net/http"
	"strconv"
	"strings"

	"example.com/baton/internal/testing/testcluster"
)

// Metrics returns a node's metrics, by their names with any labels.
func (b Baton) Metrics(n *testcluster.Node) (map[string]float64, error) {
	scheme := "http://"
	if b.tls != nil {
		scheme = "https://"
	}
	client := http.Client{Transport: &http.Transport{TLSClientConfig: b.tls, DisableKeepAlives: true}}
	response, err := client.Get(scheme + n.HTTPAddr + "/metrics")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	metrics, lines := map[string]float64{}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		name, value, _ := strings.Cut(lines.Text(), " ")
		metrics[name], _ = strconv.ParseFloat(value, 64)
	}
	return metrics, lines.Err()
}
