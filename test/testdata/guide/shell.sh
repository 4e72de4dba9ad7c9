# The shell in which the guide's commands begin. These are all the ways in which it changes them.

# The commands run in a scratch directory, so that they write nothing into the checkout.
go() { command go -C "$CHECKOUT" "$@"; }

# A lighter demo and shorter windows keep the tests small.
tracefold() {
  if [ "$1" = demo ]; then
    set -- "$@" --rate 500
  elif [ "$1" = init ] && [ ! -e site ]; then
    set -- "$@" --window 5s --grace 10s
  fi
  command tracefold "$@"
}

# No sender has to move away from a pod here, so it need not linger.
helm() {
  if [ "${3:-}" = install ]; then
    set -- "$@" --set config.stop_delay=1s
  fi
  command helm "$@"
}

# The test has made the namespace already, with the strictest rules for pods. It has no kubelet, but a script that runs a command in each pod.
kubectl() {
  if [ "$*" = "create namespace tracefold" ]; then
    set -- "$@" --dry-run=client
  elif [ "${3:-} ${5:-}" = "exec --" ]; then
    "$(dirname "$KUBECONFIG")/exec/$4" "${@:6}"
    return
  fi
  command kubectl "$@"
}
