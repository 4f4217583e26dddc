package auth

import "crypto/tls"

// CertifiedClientTLS is ClientTLS for a server that may want a certificate, as Redis does by default. It shows none if both files are "".
func CertifiedClientTLS(caFile, certFile, keyFile string) (*tls.Config, error) {
	config, err := ClientTLS(caFile)
	if err != nil || certFile+keyFile == "" {
		return config, err
	}
	pair := &keyPair{certFile: certFile, keyFile: keyFile}
	if err := pair.load(); err != nil {
		return nil, err
	}
	config.Certificates = []tls.Certificate{*pair.cert}
	return config, nil
}
