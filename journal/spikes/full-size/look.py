"""look.py NAME [FROM-TO[:only|but=G,G] ...]: the senders' figures, added up. Without spans, one line for each window. $WITHOUT names senders to leave out."""
import sys, json, tarfile, glob, pickle, os, collections
import numpy as np
def hist(h):
    a=np.zeros(601,np.int64); b=h['buckets'] or []; a[:len(b)]=b; a[600]=h['failed']; return a
def load(name):
    without=os.environ.get('WITHOUT',''); p=f'{name}{without}.pk'
    if os.path.exists(p): return pickle.load(open(p,'rb'))
    files={f.split('/')[-2]:f for f in sorted(glob.glob(f'results/*/*/{name}.txz')) if f.split('/')[-2] not in without.split(',')}
    W=None; err=collections.Counter(); late=0; verdicts=[]; own=[]
    for f in files.values():
        t=tarfile.open(f); j=json.load(t.extractfile(name+'/tally.json'))
        verdicts+=[l.split()[1] for l in t.extractfile(name+'/out').read().decode().split('\n') if l.startswith('verdict')][-1:]
        if W is None: W=np.zeros((j['duration_ns']//5_000_000_000+1,3,120,2,601),np.int32); C=np.zeros((len(W),601),np.int64)
        err.update(j['errors']); late=late+hist(j['lateness']); own.append(q(hist(j['lateness']),.99))
        for i,w in enumerate(j['windows']):
            for z,cells in (w['zones'] or {}).items():
                for g,c in enumerate(cells):
                    for k,kind in enumerate(('Reads','Writes')):
                        b=c[kind]['buckets']
                        if b: W[i,'abc'.index(z),g,k,:len(b)]+=np.array(b,np.int32)
                        W[i,'abc'.index(z),g,k,600]+=c[kind]['failed']
            if len(w.get('by_warmth',[]))>1: C[i]+=hist(w['by_warmth'][1]['Reads'])
    r=(W,C,err,late,verdicts,own); pickle.dump(r,open(p,'wb')); return r
def q(h,s):
    if not h.sum(): return 0
    i=int(np.searchsorted(h.cumsum(),np.ceil(s*h.sum()))); return float('inf') if i==600 else round(.05*2**(i/32),1)
def line(W,C,a,b,groups=range(120)):
    groups=list(groups); w=W[a//5:b//5].sum(0)[:,groups]; r,x=w[:,:,0].sum((0,1)),w[:,:,1].sum((0,1)); c=C[a//5:b//5].sum(0)
    cells=sorted((q(w[z,i,1],.99),g,'abc'[z]) for z in range(3) for i,g in enumerate(groups) if w[z,i,1].sum()>=(200 if b-a>5 else 50)) or [(0,0,0)]
    n=len(cells)
    return f"{a}-{b}: {(r.sum()+x.sum())//(b-a)}/s failed {r[600]+x[600]} | write {q(x,.5)} {q(x,.99)} read {q(r,.5)} {q(r,.99)} cold {q(c,.5)} {q(c,.99)} | cells {n}: median {cells[n//2][0]} 90% {cells[n*9//10][0]} ok {sum(c[0]<=50 for c in cells)} worst {' '.join(f'{p}(g{g}{z})' for p,g,z in cells[:-4:-1])}"
if __name__=='__main__':
    W,C,err,late,v,own=load(sys.argv[1]); print(collections.Counter(v),dict(err),'late p50,p99',q(late,.5),q(late,.99),sorted(own))
    for s in sys.argv[2:] or [f'{5*i}-{5*i+5}' for i in range(len(W)-1)]:
        span,_,f=s.partition(':'); a,b=map(int,span.split('-')); G=range(120)
        if f: k,l=f.split('='); l=set(map(int,l.split(','))); G=[g for g in G if (g in l)==(k=='only')]
        print(line(W,C,a,b,G))
