package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
)

// LoadTLS returns TLS with the current contents of CAFile and CertificateFile, or nil if all three are unset.
// It fails if that would leave Token unencrypted.
func (config Config) LoadTLS() (*tls.Config, error) {
	if config.CAFile == "" && config.CertificateFile == "" {
		if config.TLS == nil && config.Token != "" {
			return nil, errors.New("a token requires TLS: set Config.CAFile or Config.TLS")
		}
		return config.TLS, nil
	}
	loaded := config.TLS.Clone()
	if loaded == nil {
		loaded = &tls.Config{MinVersion: tls.VersionTLS13}
	}
	if config.CAFile != "" {
		text, err := os.ReadFile(config.CAFile)
		if err != nil {
			return nil, fmt.Errorf("load Config.CAFile: %w", err)
		}
		if loaded.RootCAs = x509.NewCertPool(); !loaded.RootCAs.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("load Config.CAFile: %s holds no PEM certificate", config.CAFile)
		}
	}
	if config.CertificateFile != "" {
		pair, err := tls.LoadX509KeyPair(config.CertificateFile, config.CertificateFile)
		if err != nil {
			return nil, fmt.Errorf("load Config.CertificateFile: %w", err)
		}
		loaded.Certificates, loaded.GetClientCertificate = []tls.Certificate{pair}, nil
	}
	return loaded, nil
}
