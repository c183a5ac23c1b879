# What the cases on `coppice cache` share. Source it after lib.sh and lib_packs.sh. The cache is 127.0.0.100:7400.
cache_host=127.0.0.100
start_cache() { # the URL of home, then more flags
  "$COPPICE" cache --upstream "$1" --dir "$work/cache" --http "$cache_host:7400" "${@:2}" >>"$work/cache.log" 2>&1 &
  cache_pid=$!
  within 10 curl -sf "http://$cache_host:7400/healthz" || broken "the cache did not start: $(tail -1 "$work/cache.log")"
}
cache_url() { url 0 "$@" | sed "s/@127.0.0.1:/@$cache_host:/"; } # repository
narrow_link() { # host, port, rate. All that this port sends shares that rate, in packets of an ordinary size.
  ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb default 1 r2q 1000 &&
    tc class add dev lo parent 1: classid 1:1 htb rate 100gbit quantum 60000 &&
    tc class add dev lo parent 1: classid 1:2 htb rate "$3" quantum 1514 && tc qdisc add dev lo parent 1:2 pfifo limit 200 &&
    tc filter add dev lo parent 1: protocol ip u32 match ip src "$1" match ip sport "$2" 0xffff flowid 1:2 || broken "the link cannot be narrowed"
}
