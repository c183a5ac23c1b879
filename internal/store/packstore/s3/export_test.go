package s3

// Prune is what Run does every hour.
var Prune = (*Downloads).prune

var Presign = (*Store).presign
