package auth

import (
	"encoding/json"
	"errors"

	"coppice.dev/coppice/internal/cluster"
)

// ErrSealedAway means that a webhook was sealed under keys that the cluster no longer has.
var ErrSealedAway = errors.New("the webhook's URL and secret went with the cluster's former secret; " +
	"give both again, with `coppice webhook set`")

var errKeysNotOpen = errors.New("this node has yet to open the cluster's keys")

// SealWebhook returns a webhook as the catalog keeps it, with its secret and most of its addresses sealed.
func (k Keys) SealWebhook(hook cluster.Webhook) (cluster.Webhook, error) {
	if hook.Sealed != nil {
		return hook, nil
	}
	if k.webhooks == nil {
		return hook, errKeysNotOpen
	}
	sealed := hook.Logged()
	text := must(json.Marshal([]string{hook.URL, hook.Origin, hook.Secret}))
	sealed.Sealed = sealer(string(k.webhooks)).Seal(nil, nil, text, []byte(hook.ID))
	return sealed, nil
}

// OpenWebhook undoes SealWebhook. If it fails, it still returns all that was not sealed.
func (k Keys) OpenWebhook(hook cluster.Webhook) (cluster.Webhook, error) {
	if hook.Sealed == nil {
		return hook, nil
	}
	opened := hook.Logged()
	if k.webhooks == nil {
		return opened, errKeysNotOpen
	}
	text, err := sealer(string(k.webhooks)).Open(nil, nil, hook.Sealed, []byte(hook.ID))
	if err != nil {
		return opened, ErrSealedAway
	}
	err = json.Unmarshal(text, &[]*string{&opened.URL, &opened.Origin, &opened.Secret})
	return opened, err
}
