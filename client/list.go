package client

import (
	"context"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// ListCalls returns a page of the ended calls that req asks for, oldest first. While the page has a Next,
// even if it has no calls, ask again with that as the cursor.
func (c *Client) ListCalls(ctx context.Context, req *ferryv1.ListCallsRequest) (*ferryv1.ListCallsResponse, error) {
	return ask(ctx, c, req, service.ListCalls)
}
