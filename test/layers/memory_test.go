package layers

import (
	"slices"
	"strings"
	"testing"
)

// uncharged has each call that allocates as much as its input says, and tells no budget. With it are the only functions of a
// request that may make it, and why they may.
var uncharged = map[string][]string{
	`^json\.(Marshal|Unmarshal|New)\w*$`: {
		"api.doOnce", "api.open", "api.ReadEvents", // These are the client's.
		"api.UnmarshalJSON",                                 // A budget.Decoder calls it.
		"api.blob", "gateway.serveLFS", "gateway.refuseLFS", // Each encodes one link or one message.
		"api.write", "api.MarshalJSON", "webhook.encode", "webhook.payload", // Each has one event, or one update of a ref.
		"checks.put", "checks.decode", "webhook.decodeAccount", "webhook.save", "api.policyOf", // Each has one record of a store.
		"api.checkRepo", // It is an administrator's.
	},
	`^io\.ReadAll$`: {
		"api.readBody", "gateway.readBatch", "gateway.readLinks", // They have held the most that they read.
		"api.open", "signed.Post", "browse.startArchive", // They read an error, or the target of a link, up to a limit.
	},
	`\.Glance$`: {
		"objectdb.Object", "objectdb.ObjectWithin", "objectdb.Load", "browse.load", // They have charged for the object.
		"mergequeue.readStored", "push.read", "push.resolveMany", "fsck.prove", // They or their callers have, or soon let go of it.
		"fetch.warm", "fetch.delta", "push.cacheFew", // They have bounded its size.
	},
}

func TestRequestsTakeMemoryOnlyThroughTheirBudgets(t *testing.T) {
	// Only an administrator can make or restore a backup, and that has no budget.
	code := slices.DeleteFunc(requestCode(t), func(f function) bool { return strings.HasPrefix(f.name, "transfer.") })
	forbidCalls(t, code, uncharged, "use package budget, or say in test/layers/memory_test.go why it need not")
}
