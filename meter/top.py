import re,sys,collections
n=int(re.search(r'triggers (\d+)',open('out').read())[1]); by=sys.argv[2] if len(sys.argv)>2 else 'fn'
K=0
names={'fl':{},'fn':{}}; cost=collections.defaultdict(lambda:[0]*5); skip=False; line=0; fn=fl=''
def name(k,v):
    m=re.match(r'\((\d+)\)(?: (.*))?',v)
    if m[2]: names[k][m[1]]=m[2]
    return names[k][m[1]]
for l in open('cg.out'):
    l=l.rstrip('\n')
    if l.startswith('events:'): ev=l.split()[1:]
    elif l.startswith(('fl=','fi=','fe=')): fl=name('fl',l[3:])
    elif l.startswith(('cfi=','cfl=')): name('fl',l[4:])
    elif l.startswith('fn='): fn=name('fn',l[3:])
    elif l.startswith('cfn='): cfn=name('fn',l[4:])
    elif l.startswith('calls='):
        skip=True
        if by=='fn': cost[cfn][4]+=int(l[6:].split()[0])
    elif l and (l[0].isdigit() or l[0] in '+-*'):
        p=l.split(); line=line if p[0]=='*' else line+int(p[0]) if p[0][0] in '+-' else int(p[0])
        if skip: skip=False; continue
        d=dict(zip(ev,map(int,p[1:]))); g=lambda k:d.get(k,0); f='/'.join(fl.split('/')[-2:])
        if by not in('fn','file') and by not in fn: continue
        c=cost[fn if by=='fn' else f if by=='file' else f'{f}:{line}']
        c[0]+=g('Ir');c[1]+=g('ILmr');c[2]+=g('DLmr')+g('DLmw');c[3]+=g('Bc')+g('Bi')
print('  instr   code   data branch  calls')
row=lambda c,k:print(''.join(f'{x/n:7.0f}' for x in c[:4])+f'{c[4]/n/4:7.1f}',re.sub(r'protocol::|<impl [^>]*>::','',k)[:110])
row([sum(c[i] for c in cost.values()) for i in range(5)],'ALL')
for k,c in sorted(cost.items(),key=lambda it:-it[1][0])[:int(sys.argv[1])]: row(c,k)
