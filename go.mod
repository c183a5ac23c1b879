module coppice.dev/coppice

go 1.26
