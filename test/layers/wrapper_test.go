package layers

import (
	"go/ast"
	"go/types"
	"regexp"
	"slices"
	"testing"
)

// waysIn has each call that lets requests in or gives them a budget, with the only functions that may make it.
// Those lead to the gateway's wrapper, or say here why they need not.
var waysIn = map[string][]string{
	`^http\.HandlerFunc$|\.Handle(Func|Inline)?$`: {
		"gateway.Handler", "gateway.reportPanics", "api.New",
		"console.Handler",    // It has only static files.
		"forward.Serve",      // The gateway that asks has wrapped the request.
		"mergequeue.New",     // So has the gateway that offers a change.
		"offload.Serve",      // The taker wraps the request.
		"webhook.ServeRelay", // Only a worker asks, and it has made the body on its own budget.
	},
	`^budget\.Start$`: {
		"gateway.run", "forward.Serve",
		"fetch.AttachLastPush",                      // The gateway that reads has wrapped the request.
		"mergequeue.spend", "mergequeue.pushWithin", // A queue is serial, so its changes get less than their requests have.
		"webhook.startBudget", // No caller has asked for it, but what was pushed may be costly to describe.
	},
	`\.authenticate$`: {
		"gateway.Serve", "gateway.serveHTTP", "gateway.exchange", "gateway.authenticateLFS",
		"gateway.offload", // It only keeps strangers from the takers, which wrap the request.
	},
	`\.authenticateLFS$`: {"gateway.serveLFS"},
}

func TestEveryWayInLeadsThroughTheWrapper(t *testing.T) {
	forbidCalls(t, requestCode(t), waysIn, "add a route to the API's table, or use gateway.Serve")
}

// forbidCalls takes patterns of callees, each with the functions that may call them.
func forbidCalls(t *testing.T, code []function, callers map[string][]string, advice string) {
	for callee, allowed := range callers {
		pattern := regexp.MustCompile(callee)
		for _, f := range code {
			for node := range ast.Preorder(f.FuncDecl) {
				call, ok := node.(*ast.CallExpr)
				if ok && pattern.MatchString(types.ExprString(call.Fun)) && !slices.Contains(allowed, f.name) {
					t.Errorf("%s calls %s; %s", f.name, types.ExprString(call.Fun), advice)
				}
			}
		}
	}
}
