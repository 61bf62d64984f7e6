package gateway

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// checkWritable refuses a write to a read-only deployment. Its reconciliation log still gets entries, but applies none.
func (v *siteView) checkWritable(id kv.TxnID, prepares []wire.Prepare) *pb.Error {
	if v.site.ReadOnlyCause == wire.ReadOnlyCause_READ_ONLY_NONE {
		return nil
	}
	for index := range prepares {
		for mutation := range kv.Mutations(prepares[index].Mutations).All() {
			if !id.IsReserved() || !kv.IsSystemKey(mutation.Key) {
				return newError(pb.Error_PERMISSION_DENIED, "%s", v.site.DescribeReadOnlyCause())
			}
		}
	}
	return nil
}
