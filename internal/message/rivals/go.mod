module coppice.dev/coppice/internal/message/rivals

go 1.26.0

require (
	coppice.dev/coppice v0.0.0
	github.com/planetscale/vtprotobuf v0.6.0
	google.golang.org/protobuf v1.36.12
)

replace coppice.dev/coppice => ../../..
