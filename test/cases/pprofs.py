"""Writes, reads and sends pprof profiles."""
from lib import *
import gzip
def varint(n):
    o=b''
    while n>127: o+=bytes([n&127|128]); n>>=7
    return o+bytes([n])
def pb(*fields):
    out=[]
    for k,v in fields:
        v=v.encode() if isinstance(v,str) else v
        out.append(varint(k<<3)+varint(v) if isinstance(v,int) else varint(k<<3|2)+varint(len(v))+v)
    return b''.join(out)
def vat(d,i):
    v=s=0
    while True:
        v,s,i=v|(d[i]&127)<<s,s+7,i+1
        if d[i-1]<128: return v,i
def unpb(d):
    o,i={},0
    while i<len(d):
        t,i=vat(d,i); v,i=vat(d,i)
        if t&7==2: v,i=d[i:i+v],i+v
        o.setdefault(t>>3,[]).append(v)
    return o
def nums(items):
    o=[]
    for it in items:
        if isinstance(it,int): o.append(it); continue
        i=0
        while i<len(it): v,i=vat(it,i); o.append(v)
    return o
def pprof(samples,types,ptype=None,period=0,t=0,dur=0):
    S,F={"":0},{}
    ix=lambda T,x:T.setdefault(x,len(T))
    pair=lambda p:pb((1,ix(S,p[0])),(2,ix(S,p[1])))
    out=[(1,pair(p)) for p in types]+([(11,pair(ptype))] if ptype else [])+[(12,period),(9,t),(10,dur)]
    out+=[(2,pb(*[(1,ix(F,f)+1) for f in reversed(st)],*[(2,v) for v in vs])) for st,vs in samples]
    for f,i in F.items():
        n,fl=(f,"") if isinstance(f,str) else f
        out+=[(4,pb((1,i+1),(4,pb((1,i+1))))),(5,pb((1,i+1),(2,ix(S,n)),(4,ix(S,fl))))]
    return pb(*out,*[(6,s) for s in S])
def read(b):
    p=unpb(gzip.decompress(b) if b[:2]==b'\x1f\x8b' else b); S=[s.decode(errors='replace') for s in p.get(6,[])]
    fn={f[1][0]:(S[f.get(2,[0])[0]],S[f.get(4,[0])[0]]) for f in map(unpb,p.get(5,[]))}
    loc={l[1][0]:[fn.get(unpb(x).get(1,[0])[0],('?','')) for x in l.get(4,[])] for l in map(unpb,p.get(4,[]))}
    ty=[(S[unpb(x).get(1,[0])[0]],S[unpb(x).get(2,[0])[0]]) for x in p.get(1,[])]
    return ty,[(tuple(f for l in nums(s.get(1,[])) for f in loc[l])[::-1],nums(s.get(2,[]))) for s in map(unpb,p.get(2,[]))]


def ingest(c, name, body, **query):
    """Returns the status and the text of the answer."""
    for _ in range(60):
        status, text, _ = http(c.edge() + "/ingest?" + urllib.parse.urlencode(dict(name=name, **query)), body)
        if status != 503: break
        time.sleep(.5)
    return status, text.decode().strip()
