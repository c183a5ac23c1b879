package lfs

// MediaType is that of every message of the API.
const MediaType = "application/vnd.git-lfs+json"

// KeepDeleted is Coppice's own parameter, in the query of a batch or an upload. A file that was deleted is then refused with 410.
const KeepDeleted = "keep-deleted"

// Operation is what a client wants to do with some files.
type Operation string

// The operations.
const (
	Download Operation = "download"
	Upload   Operation = "upload"
)

// Batch is a request of the batch API, or its answer.
type Batch struct {
	Operation Operation `json:"operation,omitempty"`
	// HashAlgo is sha256 if it is empty.
	HashAlgo string   `json:"hash_algo,omitempty"`
	Objects  []Object `json:"objects"`
}

// Object is one file of a Batch. In the answer to an upload, one with no action and no error is stored already.
type Object struct {
	Pointer
	// Authenticated says that the actions need no credentials beyond their own headers.
	Authenticated bool                 `json:"authenticated,omitempty"`
	Actions       map[Operation]Action `json:"actions,omitempty"`
	Error         *Error               `json:"error,omitempty"`
}

// Action says where to make a request. It is also the answer to git-lfs-authenticate, over SSH.
type Action struct {
	Href   string            `json:"href"`
	Header map[string]string `json:"header,omitempty"`
	// ExpiresIn is in seconds.
	ExpiresIn int64 `json:"expires_in,omitempty"`
}

// Error is the refusal of one Object, with an HTTP status for its Code, or of a whole request.
type Error struct {
	Code    int    `json:"code,omitempty"`
	Message string `json:"message"`
}
