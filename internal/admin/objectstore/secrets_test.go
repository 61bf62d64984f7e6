package objectstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLocationWithSecretIsRefusedWithoutQuotingIt(t *testing.T) {
	for _, location := range []string{
		"s3://user:hunter2@bucket/prefix",
		"s3://user:hunter2/rest@bucket/prefix",
		"s3://user:123/hunter2@bucket/prefix",
		"s3://bucket?endpoint=http://user:hunter2@127.0.0.1:1",
		"s3://bucket?endpoint=http%3A%2F%2Fuser%3Ahunter2%40127.0.0.1%3A1",
		"s3://bucket?endpoint=http://user:a&hunter2@127.0.0.1:1",
		"s3://bucket?endpoint=ftp://user:hunter2@127.0.0.1:1",
		"s3://bucket?endpoint=http://127.0.0.1:1?token=hunter2",
		"s3://bucket?endpoint=http://127.0.0.1:1/hunter2",
		"s3://bucket?endpoint=http://127.0.0.1:1&secret=hunter2",
		"file://user:hunter2@/backups",
		"file:///backups?password=hunter2",
		"https://127.0.0.1:1/backups?signature=hunter2",
	} {
		_, err := Open(location)
		require.Error(t, err, location)
		require.NotContains(t, err.Error(), "hunter2", location)
	}
}
