# A history of over 1,000 segments in a bucket and one in a directory, both pruned, and rewound as they go.
from lib import *
c=Cluster(1,3,1,base=22000); weed(c,22500)
H=['s3://backups/long',c.d+'/long']
f=[c.spawn('backup','--follow','--out',h,'--retention','90s',log='f%d'%i) for i,h in enumerate(H)]
acks=[]
def w():
    k=c.conn()
    while 1:
        n=len(acks)+1; b=time.time(); assert k('MSET','a',n,'b',n,'c',n)=='OK'; acks.append((b,time.time())); time.sleep(.03)
threading.Thread(target=w,daemon=True).start()
t0=time.time(); time.sleep(100); n=0
while time.time()-t0<1230:
    n+=1; h=H[n%2]; T=round(time.time()-random.choice([5,40,80,88]),3); out=c.d+'/r%d'%n
    rc,o=c.run('rewind','--from',h,'--to',iso(T),'--out',out)
    if rc: print(int(time.time()-t0),h,'REFUSED',round(time.time()-T),o[-300:],flush=True)
    else:
        r=Cluster(1,1,1,base=22040,first=('restore','--from',out)); v=insist(r,'MGET','a','b','c'); r.close(); shutil.rmtree(out)
        m=int(v[0]); ok=len(set(v))==1 and acks[m][1]>=T-.001 and acks[m-1][0]<=T+.1
        print(int(time.time()-t0),h,'ok' if ok else ('BROKEN',v),flush=True)
    if n%4==0: f[0].kill(); f[0].wait(); f[0]=c.spawn('backup','--follow','--out',H[0],'--retention','90s',log='f0')
    time.sleep(20)
for h in H: print(c.run('verify','--from',h))
print(subprocess.getoutput(f'ls {c.d}/long/* ; tail -n 3 {c.d}/f?.log'))
