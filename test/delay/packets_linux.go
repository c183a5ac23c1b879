package main

import (
	"os"

	"golang.org/x/sys/unix"
)

// maxPackets are on their way at once, which is about 100 MB.
const maxPackets = 1 << 16

// reflect delays packets, and not streams, so that TCP's handshake and slow start cost what they would. It takes what is routed
// to a TUN device, and sends it back as if from afar: a packet to 127.1.0.2 arrives from 127.2.0.1, and the other way round.
// So clients and servers have a route each, and no checksum changes.
func (p *proxy) reflect(device string) error {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	if err != nil {
		return err
	}
	request, err := unix.NewIfreq(device)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return err
	}
	tun := os.NewFile(uintptr(fd), device)
	p.carry(tun, reflector{tun}, maxPackets)
	return os.ErrClosed
}

type reflector struct{ *os.File }

func (r reflector) Write(packet []byte) (int, error) {
	const ipv4, headerBytes = 4, 20
	if len(packet) < headerBytes || packet[0]>>4 != ipv4 {
		return len(packet), nil
	}
	from, to := [4]byte(packet[12:]), [4]byte(packet[16:])
	copy(packet[12:], []byte{to[0], to[3], to[2], to[1]})
	copy(packet[16:], from[:])
	return r.File.Write(packet)
}
