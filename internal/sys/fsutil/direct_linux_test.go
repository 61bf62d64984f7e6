package fsutil

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDirectIOStaysOffIfTheDeviceNeedsLargerUnits(t *testing.T) {
	file, err := vfs.Default.Create(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	isDirect := func() bool {
		flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
		require.NoError(t, err)
		return flags&unix.O_DIRECT != 0
	}
	alignment := GetDirectIOAlignment(file)
	require.False(t, EnableDirectIO(file, alignment/2))
	require.False(t, isDirect())
	isEnabled := EnableDirectIO(file, alignment)
	require.Equal(t, isEnabled, isDirect())
	require.Equal(t, SetDirectIO(file, true), isEnabled, "whether the file system supports direct I/O")
}

func TestReportedAlignmentOfZeroMeansNoDirectIO(t *testing.T) {
	require.Zero(t, decodeDirectIOAlignment(&unix.Statx_t{Mask: unix.STATX_DIOALIGN}))
	require.Equal(t, 512, decodeDirectIOAlignment(&unix.Statx_t{Mask: unix.STATX_DIOALIGN, Dio_offset_align: 512}))
	require.Equal(t, 4096, decodeDirectIOAlignment(&unix.Statx_t{}))
}
