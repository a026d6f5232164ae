#!/usr/bin/env python3
"""Prints each point of a trace as median/last process, in ms from the first controller's last tick: medians over the changes."""
import sys,statistics as s,collections
L=sorted((float(x[0]),x[1],x[2],x[3:]) for x in (l.split() for l in open(sys.argv[1])))
T=collections.defaultdict(list)
dec=[l[0] for l in L if l[2]=='h.decided']
for d in dec:
    W=[l for l in L if d-1.0<l[0]<d+1.5]
    z=[l[0] for l in W if l[2]=='n.last']
    if not z: continue
    g=collections.defaultdict(list)
    for l in W:
        if l[2][0]!='p' and l[0]>=min(z): g[l[2]].append((l[0]-min(z))*1e3)
    for k,v in g.items(): T[k].append((s.median(v),max(v)))
def show(k,v):
    a,b=(round(s.median(x[i] for x in v)) for i in range(2))
    return f'{k} {a}'+(f'/{b}' if a!=b else '')
print(', '.join(show(k,v) for k,v in sorted(T.items(),key=lambda kv:s.median(x[1] for x in kv[1]))))
P=[l for l in L if l[2][0]=='p']
P=P[max([i for i,l in enumerate(P) if l[2]=='p.start'] or [0]):]
print(', '.join(f"{l[2][2:]}{''.join(l[3])} {l[0]-P[0][0]:.1f}" for l in P))
for d in dec[-3:]:
    v=[[float(x) for x in l[3]] for l in L if l[2]=='l.lamp' and d<l[0]<d+.7 and float(l[3][0])<1500]
    if v: print('lamp gap, old age, new age: median',*(round(s.median(x[i] for x in v)) for i in range(3)),'max',*(round(max(x[i] for x in v)) for i in range(3)),'peak',round(max(x[0]+x[1] for x in v)))
