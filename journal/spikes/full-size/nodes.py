import tarfile,glob,json,pickle,os,numpy as np
np.set_printoptions(legacy='1.25')
def load():
    if os.path.exists('nodes.pk'): return pickle.load(open('nodes.pk','rb'))
    name={l.split()[0]:int(l.split()[1][1:]) for l in open('names')}; N={}
    for f in glob.glob('results/last/*/n.txz'):
        h=f.split('/')[-2]; t=tarfile.open(f); x={m.name:t.extractfile(m).read().decode() for m in t}
        L=x['samples'].splitlines()
        N[name.get(h,h)]=dict(host=h,cores=int(x['cpu'].split()[0]),cpu=x['cpu'],built=x.get('built',''),log=x.get('log.tail',''),
          ev={l.split()[1]:float(l.split()[0]) for l in x.get('events','').splitlines()},
          S=np.array([l.split() for l in L if l[0]!='M' and len(l.split())==27],float), M=[(float(l.split()[1]),json.loads(l.split()[2])) for l in L if l[0]=='M' and l.endswith('}')])
    pickle.dump(N,open('nodes.pk','wb')); return N
COL='t user nice sys idle iowait irq soft steal hu hs delay tunnel rd rdK rdms wr wrK wrms busy inK inP outK outP psic psii rss'.split(); c={k:i for i,k in enumerate(COL)}
def span(n,a,b):
    S=n['S']; return S[(S[:,0]>a+1)&(S[:,0]<=b+1)].sum(0)
def shares(ns,spans):
    s=sum(span(n,a,b) for n,(a,b) in zip(ns,spans)); tot=s[1:9].sum(); busy=s[[1,2,3,6,7]].sum(); secs=sum(b-a for a,b in spans)/len(ns)
    f=lambda x:round(100*x/tot,1)
    return dict(n=len(ns),busy=f(busy),hu=f(s[9]),hs=f(s[10]),tunnel=f(s[12]),iowait=f(s[5]),steal=f(s[8]),idle=f(s[4]),cores_node=round((s[9]+s[10])/100/secs,1),cores_busy=round(busy/100/secs,1),cores_steal=round(s[8]/100/secs,1),
      **{k:round(s[c[k]]/secs/len(ns),1) for k in 'delay rd rdK wr wrK busy outK outP'.split() if k!='busy'},diskbusy=round(s[19]/secs/len(ns)/10,1))
def dm(n,a,b):
    M=[m for m in n['M'] if a-1<=m[0]<=b+1]
    return {k:M[-1][1].get(k,0)-v for k,v in M[0][1].items()} if len(M)>1 else {}
