package server

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/feed"
	"github.com/jinhai-freight/plimsoll/internal/server/access"
)

// feedService implements plimsoll.v1.Feed.
type feedService struct {
	pb.UnimplementedFeedServer
	frontend *frontend
	hub      *feed.Hub
}

func (s feedService) Watch(request *pb.WatchRequest, stream pb.Feed_WatchServer) error {
	identity := getCaller(stream.Context()).getIdentity()
	if failure := access.CheckWatch(&identity, request); failure != nil {
		return convertError(failure)
	}
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	go func() {
		select {
		case <-s.frontend.stopping:
		case <-s.frontend.runtime.Context().Done():
		case <-ctx.Done():
		}
		cancel(errStopping)
	}()
	limited := stream.(*grpc.GenericServerStream[pb.WatchRequest, pb.WatchResponse]).ServerStream.(*limitedStream)
	call := &watchCall{ctx: ctx, frontend: s.frontend, request: request, sender: feedSender{stream: limited.ServerStream}}
	defer func() { limited.discardIfClosed(call.sender.buffer) }()
	call.sender.encoder.Compresses = request.AcceptsCompression
	defer s.frontend.loop.Post(call.closeFeed)
	if _, err := callLoop(ctx, s.frontend.runtime, actor.Gateway, func(reply func(struct{}, error)) { reply(struct{}{}, call.openFeed(s.hub)) }); err != nil {
		return err
	}
	// The feed counts toward the node's limit until its last response has left.
	defer call.sender.waitUntilSent(ctx)
	return call.run()
}

// watchCall is one call of Watch.
type watchCall struct {
	ctx      context.Context
	frontend *frontend
	request  *pb.WatchRequest
	sender   feedSender
	// feed is used only on the gateway's loop.
	feed *feed.Feed
}

func (c *watchCall) openFeed(hub *feed.Hub) error {
	var failure *pb.Error
	if c.feed, failure = hub.Open(c.request); failure != nil {
		return convertError(failure)
	}
	return nil
}

func (c *watchCall) closeFeed() {
	if c.feed != nil {
		c.feed.Close()
	}
}

func (c *watchCall) run() error {
	type event struct {
		window  *feed.Window
		failure *pb.Error
	}
	events, merger := make(chan event, 1), feed.NewMerger(c.request)
	requestWindow := func() {
		c.feed.Next(func(window *feed.Window, failure *pb.Error) { events <- event{window, failure} })
	}
	heartbeat := time.NewTimer(timing.FeedHeartbeatInterval)
	defer heartbeat.Stop()
	send := func(response *pb.WatchResponse) error {
		if err := getCaller(c.ctx).revalidate(); err != nil {
			return err
		}
		defer heartbeat.Reset(timing.FeedHeartbeatInterval)
		return c.sender.send(c.ctx, response)
	}
	for c.frontend.loop.Post(requestWindow); ; {
		select {
		case <-c.ctx.Done():
			return context.Cause(c.ctx)
		case <-heartbeat.C:
			isStalled, err := callLoop(c.ctx, c.frontend.runtime, actor.Gateway, func(reply func(bool, error)) { reply(c.feed.IsStalled(), nil) })
			if err == nil {
				err = send(&pb.WatchResponse{Stalled: isStalled})
			}
			if err != nil {
				return err
			}
		case next := <-events:
			if next.failure != nil {
				return convertError(next.failure)
			}
			if isDone, err := merger.Merge(next.window, send); errors.Is(err, feed.ErrNeedsFingerprints) {
				return convertError(&pb.Error{Code: pb.Error_INVALID_ARGUMENT, Message: err.Error()})
			} else if isDone || err != nil {
				return err
			}
			c.frontend.loop.Post(requestWindow)
		}
	}
}

// feedSender encodes one response while gRPC writes the previous one. Unlike
// limitedStream, it lets the client take any time, because the number of feeds is bounded.
type feedSender struct {
	stream  grpc.ServerStream
	encoder grpccodec.WatchEncoder
	// queued belongs to gRPC until that has freed buffer, which is nil if nothing is queued.
	queued, spare []byte
	buffer        *responseBuffer
}

func (s *feedSender) send(ctx context.Context, response *pb.WatchResponse) error {
	encoded, err := s.encoder.Encode(wire.ReuseBuffer(s.spare), response)
	if err != nil {
		return err
	}
	if s.waitUntilSent(ctx); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	getCaller(ctx).countResponseBytes(len(encoded))
	s.spare, s.queued, s.buffer = s.queued, encoded, newResponseBuffer(encoded)
	return s.stream.SendMsg(grpccodec.Encoded{s.buffer})
}

func (s *feedSender) waitUntilSent(ctx context.Context) {
	if s.buffer != nil {
		select {
		case <-s.buffer.freed:
		case <-ctx.Done():
		}
	}
}
