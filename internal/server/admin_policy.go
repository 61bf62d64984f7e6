package server

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/control"
)

func (a adminService) ListPolicies(ctx context.Context, _ *pb.ListPoliciesRequest) (*pb.ListPoliciesResponse, error) {
	if _, err := a.requireCatalogVersion(ctx); err != nil {
		return nil, err
	}
	current, _, err := a.readCatalog(ctx)
	unconfirmed := time.Duration(a.server.node.Tasks.Stats.UnconfirmedNanoseconds.Load())
	return &pb.ListPoliciesResponse{Policies: current.ListPolicies(), UnconfirmedClockMs: uint64(unconfirmed.Milliseconds())}, err
}

func (a adminService) SetPolicy(ctx context.Context, request *pb.SetPolicyRequest) (*pb.SetPolicyResponse, error) {
	if request.Policy == nil {
		return nil, convertError(&pb.Error{Code: pb.Error_INVALID_ARGUMENT, Message: "policy is not set"})
	}
	response := &pb.SetPolicyResponse{}
	var err error
	response.Durability, err = a.changeCatalog(ctx, request.Policy.Prefix, request.ConfirmShortening, func(next *wire.Catalog) (err error) {
		if catalog.StartsTrustedTime(next, request.Policy) {
			siteTime, err := a.readSiteTime(ctx)
			if err != nil {
				return err
			}
			next.ConfirmedTime = siteTime.UnixNano()
		}
		response.Policy, err = catalog.SetPolicy(next, request.Policy)
		return err
	})
	return response, err
}

func (a adminService) RemovePolicy(ctx context.Context, request *pb.RemovePolicyRequest) (*pb.RemovePolicyResponse, error) {
	response := &pb.RemovePolicyResponse{}
	var err error
	response.Durability, err = a.changeCatalog(ctx, request.Prefix, request.ConfirmShortening, func(next *wire.Catalog) (err error) {
		if len(request.Settings) == 0 {
			response.Policy, err = catalog.RemovePolicy(next, request.Prefix)
		} else {
			response.Policy, err = catalog.RemoveSettings(next, request.Prefix, request.Settings)
		}
		return err
	})
	return response, err
}

// requireCatalogVersion returns the site's state, or an error below version 6. A node of an earlier release stops at a request with a catalog key.
func (a adminService) requireCatalogVersion(ctx context.Context) (*wire.SiteState, error) {
	state, err := queryAgent(ctx, a.server, (*control.Agent).GetState)
	switch {
	case err != nil:
		return nil, err
	case len(state.GetShards()) == 0:
		return nil, convertError(&pb.Error{Code: pb.Error_UNAVAILABLE, Message: "the node is starting"})
	case !state.Allows(version.V6):
		return nil, convertError(&pb.Error{Code: pb.Error_INVALID_ARGUMENT, Message: "declarations need deployment version 6; see `plimsoll upgrade --help`"})
	}
	return state, nil
}

// readCatalog returns the primary's latest catalog, and the read point of that. It must follow requireCatalogVersion.
func (a adminService) readCatalog(ctx context.Context) (*catalog.Catalog, *pb.ReadPoint, error) {
	response, err := a.server.frontend.callGateway(ctx, &pb.Request{Get: catalog.NewReadRequest()}, true)
	if err != nil {
		return nil, nil, err
	}
	current, err := catalog.Decode(response.Get.Values[0].Value)
	return current, response.Get.ReadPoint, err
}

// changeCatalog commits the result of edit, which may change the declarations under prefix and runs once per attempt.
// It returns once the standby has the change, unless the lag limit is lifted. mayShorten is as in catalog.CheckRetentionChange.
func (a adminService) changeCatalog(ctx context.Context, prefix []byte, mayShorten bool, edit func(next *wire.Catalog) error) (pb.Durability, error) {
	state, err := a.requireCatalogVersion(ctx)
	if err != nil {
		return 0, err
	}
	for deadline := time.Now().Add(timing.DefaultRetryTimeout); ; time.Sleep(timing.CollectorRetryDelay) {
		durability, err := a.tryChangeCatalog(ctx, prefix, mayShorten, edit, len(state.GetShards()))
		isTransient := slices.Contains([]pb.Error_Code{pb.Error_CONFLICT, pb.Error_SNAPSHOT_EXPIRED}, findErrorCode(err))
		if !isTransient || time.Now().After(deadline) {
			return durability, err
		}
	}
}

func (a adminService) tryChangeCatalog(ctx context.Context, prefix []byte, mayShorten bool, edit func(next *wire.Catalog) error, shardCount int) (pb.Durability, error) {
	current, readPoint, err := a.readCatalog(ctx)
	if err != nil {
		return 0, err
	}
	next := current.CloneStored()
	if err := cmp.Or(edit(next), catalog.CheckRetentionChange(current, next, mayShorten)); err != nil {
		return 0, convertError(&pb.Error{Code: pb.Error_INVALID_ARGUMENT, Message: err.Error()})
	}
	request, err := catalog.NewChangeRequest(next, prefix, readPoint, shardCount, rand.Uint32())
	if err != nil {
		return 0, convertError(&pb.Error{Code: pb.Error_LIMIT_EXCEEDED, Message: err.Error()})
	}
	response, err := a.server.frontend.callGateway(ctx, &pb.Request{Commit: request}, true)
	if findErrorCode(err) == pb.Error_OUTCOME_UNKNOWN {
		// The command line and the audit log show only the message, and a new TTL may already be deleting rows.
		message := "the change may be in effect, which `plimsoll policy list` shows: " + status.Convert(err).Message()
		err = convertError(&pb.Error{Code: pb.Error_OUTCOME_UNKNOWN, Message: message})
	}
	return response.GetCommit().GetDurability(), err
}

// splitPolicyPrefix returns the prefix of a request that changes a policy, and a copy of the request without it.
func splitPolicyPrefix(request proto.Message) (prefix []byte, rest proto.Message, hasPrefix bool) {
	switch request := request.(type) {
	case *pb.SetPolicyRequest:
		if request = request.CloneVT(); len(request.Policy.GetPrefix()) > 0 {
			prefix, request.Policy.Prefix = request.Policy.Prefix, nil
		}
		rest = request
	case *pb.RemovePolicyRequest:
		request = request.CloneVT()
		prefix, request.Prefix, rest = request.Prefix, nil, request
	}
	return prefix, rest, len(prefix) > 0
}

// findErrorCode returns the code of the pb.Error among the details of err, or zero.
func findErrorCode(err error) pb.Error_Code {
	for _, detail := range status.Convert(err).Details() {
		if failure, isError := detail.(*pb.Error); isError {
			return failure.Code
		}
	}
	return pb.Error_CODE_UNSPECIFIED
}
