# The real logbooks, as the new supervisors would have written them.
import os,json
best={};hold={}
for h in os.listdir('logs'):
    for p in os.listdir(f'logs/{h}/events'):
        if p[0].isdigit():
            f=f'logs/{h}/events/{p}'; hold.setdefault(p,[]).append(h)
            if os.path.getsize(f)>best.get(p,(0,))[0]: best[p]=(os.path.getsize(f),f)
tot=0
for p,(_,f) in best.items():
    obs=sorted((json.loads(l[17:]) for l in open(f)),key=lambda o:o['stamp']['sequence'])
    out=[];pend=None;owed=0;now=0;look=0
    def flush():
        global pend,owed
        if pend:
            o,fs=pend; o['fact']={'falls':{'falls':list(fs.values()),'suspect':None}}; out.append(o); owed=max(now,owed)+10000; pend=None
    dc2=obs[0]['host'].startswith('dc2')
    for o in obs:
        now=max(now,o['stamp']['steady_ms']); x=o['fact']; k=x if isinstance(x,str) else next(iter(x))
        if now//500!=look:
            look=now//500
            if owed-now<=90000: flush()
        if k in('fell','fell_again','fell_unnamed'):
            v=x[k]; pend=pend or (o,{})
            es=[(v['node'],{'stale' if v['is_stale'] else 'safe':v['stream']},1)] if k=='fell' else [(a,{'safe':b},c) for a,b,c in v['falls']] if k=='fell_again' else [(v['node'],'unnamed',v['count'])]
            for n,l,c in es:
                e=pend[1].setdefault((n,str(l)),[n,l,0,0]); e[2]+=c; e[3]=o['stamp']['steady_ms']
            continue
        if k=='waits': x[k]={'nodes':[x[k]['node']],'awaited':x[k]['awaited'][0]}
        if k=='silent': x[k]['is_cut_off']=dc2
        if k=='stopped': flush()
        out.append(o)
    flush()
    for i,o in enumerate(out): o['stamp']['sequence']=i
    t=''.join('0'*16+' '+json.dumps(o,separators=(',',':'))+'\n' for o in out); tot+=len(t)
    for h in hold[p]:
        os.makedirs(f'logs2/{h}/events',exist_ok=True); open(f'logs2/{h}/events/{p}','w').write(t)
print(tot)
