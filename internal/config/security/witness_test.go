package security

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

func (d deployment) addWitness(t *testing.T) *Credentials {
	require.NoError(t, d.authority.IssueWitnessCertificate(&config.Witness{HTTPAddress: "witness.example:7401"}, DefaultValidity))
	credentials, err := LoadWitnessCredentials(d.config)
	require.NoError(t, err)
	return credentials
}

func TestWitnessCertificateServesOnlyTheWitness(t *testing.T) {
	d := newDeployment(t, "a")
	witness, node := d.addWitness(t), d.loadNode(t, 1)
	_, err := performHandshake(witness.PeerServerConfig(), node.PeerDialConfig(kv.WitnessNode))
	require.NoError(t, err)

	_, err = performHandshake(node.PeerServerConfig(), witness.PeerDialConfig(1))
	require.ErrorIs(t, err, errWitnessAsCaller)
	_, err = performHandshake(node.ClientServerConfig(), d.loadClient(t, d.WitnessPath()))
	require.ErrorIs(t, err, errWitnessAsCaller)
	_, err = performHandshake(witness.PeerServerConfig(), node.PeerDialConfig(2))
	expectError(t, err, "expected node 2")
	_, err = performHandshake(witness.ClientServerConfig(), d.loadClient(t, ""))
	expectError(t, err, "valid for witness.example, not one.example")

	require.NoError(t, os.Rename(d.WitnessPath(), d.NodePath(1)))
	_, err = LoadCredentials(d.config, 1)
	expectError(t, err, `is the certificate of "witness"`)
}

func TestOnlyTheWitnessCertificateServesAsWitness(t *testing.T) {
	d := newDeployment(t, "a")
	_, err := performHandshake(d.loadNode(t, 2).PeerServerConfig(), d.loadNode(t, 1).PeerDialConfig(kv.WitnessNode))
	expectError(t, err, "names node 2")
	admin := d.loadClient(t, d.ClientPath(AdminClientName))
	admin.ServerName = "witness.example"
	_, err = performHandshake(d.addWitness(t).PeerServerConfig(), admin)
	expectError(t, err, "cannot act as a node")
}

func TestRenewalCoversTheWitness(t *testing.T) {
	d := newDeployment(t, "a")
	witness := d.addWitness(t)
	require.NoError(t, d.authority.Rotate())
	require.NoError(t, d.authority.RenewAll(d.config.Nodes, time.Hour))
	require.NoError(t, d.authority.RetirePrevious())
	require.WithinDuration(t, time.Now().Add(time.Hour), witness.CertificateExpiry(), time.Minute)
	_, err := performHandshake(witness.PeerServerConfig(), d.loadNode(t, 1).PeerDialConfig(kv.WitnessNode))
	require.NoError(t, err)
}
