package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/server/detach"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

const (
	detachFormatVersion    = 1
	detachDecisionFileName = "detach-plan.json"
	detachTLSDirectoryName = "tls"
)

// detachWorkspace is the output directory of `site detach`. It gets, in this order, a report
// of each node, the decision, the credentials and the configuration. Only a report is ever replaced.
type detachWorkspace struct {
	directory string
	origin    detachOrigin
}

// detachOrigin identifies the site that a file of the workspace is about.
type detachOrigin struct {
	FormatVersion int    `json:"format_version"`
	DeploymentID  string `json:"deployment_id"`
	Site          string `json:"site"`
}

// detachFile is a report or the decision.
type detachFile struct {
	detachOrigin
	// Checksum covers Content. A changed timestamp could split transactions.
	Checksum uint64          `json:"checksum,string"`
	Content  json.RawMessage `json:"content"`
}

// detachDecision is final, because some nodes may have been converted by it.
type detachDecision struct {
	DeploymentID         string             `json:"new_deployment_id"`
	AllowsUnreportedLoss bool               `json:"allows_unreported_loss"`
	Plan                 *detach.Plan       `json:"plan"`
	Original             originalDeployment `json:"original_deployment"`
}

func (w detachWorkspace) getConfigPath() string { return filepath.Join(w.directory, config.FileName) }

// prepareDirectory precedes the decision.
func (w detachWorkspace) prepareDirectory() error {
	for _, name := range []string{config.FileName, detachTLSDirectoryName} {
		if _, err := os.Lstat(filepath.Join(w.directory, name)); err == nil {
			return fmt.Errorf("the output directory %s already contains %s, which the command does not replace: name a new directory", w.directory, name)
		}
	}
	return fsutil.CreateDirectory(vfs.Default, w.directory)
}

func (w detachWorkspace) saveFile(name string, content any) error {
	encoded, err := json.Marshal(content)
	if err != nil {
		return err
	}
	text, err := json.Marshal(detachFile{w.origin, xxhash.Sum64(encoded), encoded})
	if err != nil {
		return err
	}
	return fsutil.ReplaceFile(filepath.Join(w.directory, name), append(text, '\n'), 0o644)
}

func readDetachFile(path string) (file detachFile, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return file, err
	}
	switch err := json.Unmarshal(text, &file); {
	case file.FormatVersion > detachFormatVersion:
		return file, fmt.Errorf("%s has format version %d, and this binary reads up to %d", path, file.FormatVersion, detachFormatVersion)
	case err != nil || file.Checksum != xxhash.Sum64(file.Content):
		return file, fmt.Errorf("%s is damaged or has been edited: copy it again from the machine that wrote it", path)
	}
	return file, nil
}

// loadFile leaves content unchanged if the file does not exist.
func (w detachWorkspace) loadFile(name string, content any) error {
	path := filepath.Join(w.directory, name)
	file, err := readDetachFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case file.detachOrigin != w.origin:
		return fmt.Errorf("%s is about site %q of deployment %q, not site %q of %q: pass the old configuration, or name a new output directory",
			path, file.Site, file.DeploymentID, w.origin.Site, w.origin.DeploymentID)
	}
	return json.Unmarshal(file.Content, content)
}

// loadOriginalDeployment reads the decision that has created deploymentID, from the directory of configPath.
func loadOriginalDeployment(configPath, deploymentID string) (originalDeployment, error) {
	var decision detachDecision
	path := filepath.Join(filepath.Dir(configPath), detachDecisionFileName)
	file, err := readDetachFile(path)
	if err == nil {
		err = json.Unmarshal(file.Content, &decision)
	}
	if err == nil && decision.DeploymentID != deploymentID {
		err = fmt.Errorf("%s is for deployment %q, expected %q", path, decision.DeploymentID, deploymentID)
	}
	if err != nil {
		return originalDeployment{}, fmt.Errorf("copy %s from the previous output directory to that of the configuration: %w", detachDecisionFileName, err)
	}
	return decision.Original, nil
}

func formatReportFileName(node kv.NodeID) string { return fmt.Sprintf("detach-node-%d.json", node) }

func (w detachWorkspace) saveReport(report *detach.Report) error {
	return w.saveFile(formatReportFileName(report.Node), report)
}

func (w detachWorkspace) loadReport(node kv.NodeID) (report *detach.Report, err error) {
	err = w.loadFile(formatReportFileName(node), &report)
	return report, err
}

func (w detachWorkspace) saveDecision(decision *detachDecision) error {
	return w.saveFile(detachDecisionFileName, decision)
}

func (w detachWorkspace) loadDecision() (decision *detachDecision, err error) {
	err = w.loadFile(detachDecisionFileName, &decision)
	return decision, err
}

// loadOrCreateConfig returns the stored configuration, which an operator may have edited. Only with mayCreate does it store planned.
func (w detachWorkspace) loadOrCreateConfig(planned *config.Config, mayCreate bool) (*config.Config, error) {
	stored, err := config.Load(w.getConfigPath())
	switch {
	case err == nil && stored.DeploymentID != planned.DeploymentID:
		return nil, fmt.Errorf("%s is for deployment %q, expected %q", w.getConfigPath(), stored.DeploymentID, planned.DeploymentID)
	case !errors.Is(err, fs.ErrNotExist):
		return stored, err
	case !mayCreate:
		return nil, fmt.Errorf("%w: finish the command on the machine that wrote %s, and copy its whole output directory", err, detachDecisionFileName)
	}
	if planned.UsesTLS() {
		if err := w.createCredentials(planned); err != nil {
			return nil, fmt.Errorf("create the credentials: %w", err)
		}
	}
	return planned.Save(w.getConfigPath())
}

// createCredentials gives deployment a TLS directory of its own, which appears whole or not at all.
func (w detachWorkspace) createCredentials(deployment *config.Config) error {
	path, err := filepath.Abs(filepath.Join(w.directory, detachTLSDirectoryName))
	if err != nil {
		return err
	}
	deployment.Security.TLSDirectory = path
	if _, err := os.Lstat(path); err == nil {
		// An interrupted command has got this far.
		_, err := security.Directory(path).ListCertificates(deployment.DeploymentID)
		return err
	}
	unfinished := *deployment
	unfinished.Security.TLSDirectory = fmt.Sprintf("%s-%s.tmp", path, deployment.DeploymentID)
	if err := os.RemoveAll(unfinished.Security.TLSDirectory); err != nil {
		return err
	}
	if err := security.CreateCertificates(&unfinished); err != nil {
		return err
	}
	return errors.Join(os.Rename(unfinished.Security.TLSDirectory, path), fsutil.SyncDirectory(vfs.Default, w.directory))
}
